# 441. `plan` said that three scanners could afford privacy

**Showed.** `plan --epsilon 4 --scanners 3 --examples 300` said that the fleet's 1,000,300 examples a task "are enough".

**Found by.** Following the manual from a wheel.

**Cause.** The 8,000 tablets and 2,000 boxes of the default fleet stayed in. Only the assumptions at the end said so.

**Fix.** Once one kind is counted, those left out are 0.

**Test.** `test_a_fleet_has_only_the_kinds_of_device_that_were_counted`.
