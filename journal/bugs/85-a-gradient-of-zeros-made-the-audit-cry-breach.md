# 85. A gradient of zeros made the audit report a breach

**Showed.** A hostile device had a step to itself and sent a spoilt gradient. The replica did not move, and `audit` exited with 1: the update "names steps, and leaves no trace in its version". No acknowledged work was touched.

**Cause.** A split server counts such a pass like any other, and the audit could not tell it from a step that an owner dropped.

**Fix.** A version's record says whether any of its steps had a gradient. The owner notes that from the workers' sum, before the replica sees it, so a replica that drops a step is still caught. The audit lists the others as not checked.
Refusing such a pass would not do, since two devices' gradients can cancel.

**Test.** `tests/lab/audit/test_false_alarms.py`.

**Cost.** `Lead` has one more field. A split server that lost every sum would now show as not checked, and not as a breach.
