# 85. A gradient of zeros makes the audit report a breach

**Open.**

**Showed.** A hostile device had a step to itself and sent a spoilt gradient. The replica did not move, and `audit` exited with 1: the update "names steps, and leaves no trace in its version". No acknowledged work was touched. The gradient was not recorded, and was probably all zeros. As a cluster's only step, such a one gives "the server half is the same after all its merges".

**Cause.** A split server counts such a pass like any other, and the audit cannot tell it from a step that an owner dropped.

**Fix.** None was tried, since it was found last. Either such a pass should not be counted, or the ledger should say that a step's gradient was zero.

**Test.** `tests/lab/audit/test_false_alarms.py`, `test_a_gradient_of_zeros_does_not_make_the_audit_find_a_breach`, expected to fail.

**Cost.** None.
