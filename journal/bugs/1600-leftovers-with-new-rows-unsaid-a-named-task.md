# 1600. Leftovers that got new rows unsaid a named task

**Found by.** A model reading the fix of 1226.

**Showed.** In a test. A few untrained lines were exported again in another order, or read by another `--field`. The device then forgot the task that its application had named since, so `adapter` did not move to it at once.

**Cause.** A new row was taken for a new example.

**Fix.** A row is not new if it has the content of an untrained row that the device had seen in a file which has gone, or is such a row's heir.

**Test.** `test_leftovers_that_get_new_rows_do_not_unsay_a_named_task`.

**Cost.** New examples that all equal such lines do not end a named task.
