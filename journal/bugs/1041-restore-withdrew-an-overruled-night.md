# 1041. A restore withdrew a held night that the operator had released

**Found by** a model testing the fix of 983.

**How it showed.** A night was held in one history and released by hand in another. A rollback in the first withdrew it from the second's backup.

**Cause.** The rollback's note listed stints that a hold had set aside.

**Fix.** It leaves those out. A first try left out those of earlier rollbacks too, and the random histories of 1040 failed it.

**Test.** `test_a_rollback_does_not_bear_on_a_held_night_that_another_history_has_released`.

**Cost.** None.
