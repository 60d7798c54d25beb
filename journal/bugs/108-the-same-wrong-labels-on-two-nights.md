# 108. The same wrong labels on two nights pass as a change

**Open.**

**Showed.** If most of a task's devices give the same wrong labels on two nights running, and it has no evaluation set, the second
night is released.

**Cause.** A true change of the answers gives the devices exactly the same examples, so they send exactly the same reports.

**Fix.** None can tell the two apart. Holding both would keep every true change from devices until an operator acts. An evaluation set decides it.

**Test.** `tests/coordinator/test_witnesses.py`, `test_a_fleet_that_is_wrong_in_the_same_way_on_two_nights_is_not_believed`, expected to fail.

**Cost.** None.
