# 108. The same wrong labels on two nights pass as a change

**Mended** in 0.2.0, by [two decisions](../two-decisions.md). Both nights are held, and every later one, until the operator says that the answers have changed. The test is `test_the_same_wrong_labels_are_held_on_every_night_and_status_says_what_a_true_change_takes`. What follows is the record of 0.1.0.

**Showed.** If most of a task's devices give the same wrong labels on two nights running, and it has no evaluation set, the second
night is released.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A true change of the answers gives the devices exactly the same examples, so they send exactly the same reports.

**No fix.** Take two fleets whose files are the same, byte for byte, on every night. In one the application broke on the second day, and in the other the depot
moved its desks. Nothing else enters the system, so any rule gives both the same verdicts. Releasing on some night gives the first a wrong adapter. Never releasing leaves
the second with an adapter that is as wrong, on every device, until an operator acts. Waiting more nights only moves the line. The difference can come only from outside:
an evaluation set decides it, and `status` tells of each change so that it can be rolled back.

**Test.** `tests/coordinator/test_witnesses.py`, `test_a_fleet_that_is_wrong_in_the_same_way_on_two_nights_is_not_believed`, expected to fail.

**Cost.** None.
