# 1640. Questions about unfinished legs jammed starved aggregators

**Showed.** In [a night of 3,000 devices](../three-thousand.md), a split server was paused for 15 s, and some 400 legs were cut off. Three devices finished in the next eight minutes, where 1,000 should have.
673 were told that the last passes of their unfinished legs were being stored. The aggregators took clusters from each other, and `status` said that steps did not reach the split servers.

**Found by.** A model running that night.

**Cause.** For each such device, a coordinator asked the owner four times a second, and every aggregator hears every question. So the questions, some 2,700 a second by that count, took all of the aggregators' time, and an answer came after its asker had given up.

**Fix.** A server has at most eight questions about a cluster open, and repeats them 16 times a second in all. The others wait for their turn. When the coordinators of that night were restarted with this, steps began again within 30 s.

**Test.** `test_a_slow_owner_settles_every_leg_however_many_devices_wait_for_that`.

**Cost.** Where many legs wait for one version, a device may hear that it is stored a few seconds later.
