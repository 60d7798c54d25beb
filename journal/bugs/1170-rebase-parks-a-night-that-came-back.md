# 1170. A rebase parks a night that came back while its device was off

**Found by** a model testing the fix of 1061.

**How it showed.** A night was held, the devices were switched off, and the operator released it and rebased. All 600 of its examples were parked.

**Cause.** A device goes by what it last heard of a stint, and a new era's hello says only what is left out.

**Fix.** The ledger's lasting list of what was set aside also has what came back, and that replaces what the device had heard. For a restore, the `release` of a held night leaves the same note of stints as `rollback`.

**Test.** `test_a_rebase_trains_a_night_that_came_back_while_its_device_was_off`, `test_a_restore_and_a_late_rebase_both_know_that_a_held_night_was_released`.

**Cost.** After a restore or a rebase, about 25 bytes in each hello for each night that ever came back.
