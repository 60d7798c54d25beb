# 1226. A few old examples kept `adapter` on the former task

**Showed.** Devices changed to a named task, which was approved after an idle round. One had 3 old examples of an undeclared task, and went on answering chats as damage notes.

**Found by.** A model testing devices.

**Cause.** Each round took every waiting row for a new one, so the leftovers replaced the names that the application had given since.

**Fix.** The device remembers the last row that it has seen, and only later ones name its tasks.

**Test.** `test_examples_that_are_left_over_do_not_unsay_a_named_task`. It fails if every waiting row counts as new.

**Cost.** None.
