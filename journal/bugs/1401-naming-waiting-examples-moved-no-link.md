# 1401. Naming the task of examples that already waited did not move `adapter`

**Showed.** They were trained in that task, and the link stayed on the former one.

**Found by.** A model testing the fix of 1226.

**Cause.** The fix of 1226 heard only new rows, and a new name makes none.

**Fix.** A name that no waiting row had before is new too.

**Test.** `test_examples_that_are_left_over_do_not_unsay_a_named_task`.

**Cost.** None.
