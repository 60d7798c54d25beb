# 85. A gradient of zeros made the audit report a breach

**Showed.** A hostile device had a step to itself and sent a spoilt gradient. The replica did not move, and `audit` exited with 1: the update "names steps, and leaves no trace in its version". No acknowledged work was touched.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A split server counts such a pass like any other, and the audit could not tell it from a step that an owner dropped.

**Fix.** A version's record says whether any of its steps had a gradient. The owner notes that from the workers' sum, before the replica sees it, so a replica that drops a step is still caught. The audit lists the others as not checked.
Refusing such a pass would not do, since two devices' gradients can cancel.

That excused split servers which lose every sum, too. So it is a breach again if no gradient reached a cluster in a whole round, while two or more devices' saved updates had some.

**Test.** `tests/lab/audit/test_false_alarms.py` and `test_old_faults.py`.

**Cost.** `Lead` has one more field. Sums that are lost in only some versions of a round, or from only one device, now show as not checked, and not as a breach.
