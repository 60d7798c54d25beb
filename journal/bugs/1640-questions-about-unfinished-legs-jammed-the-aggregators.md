# 1640. Questions about unfinished legs jammed starved aggregators

**Showed.** In [a night of 3,000 devices](../three-thousand.md), a split server was paused for 15 s, and some 400 legs were cut off. Three devices finished in the next eight minutes, where 1,000 should have.
673 were told that the last passes of their unfinished legs were being stored. The aggregators took clusters from each other, and `status` said that steps did not reach the split servers.

**Found by.** A model running that night.

**Cause.** For each such device, a coordinator asked the owner four times a second, and every aggregator hears every question. So the questions, some 2,700 a second by that count, took all of the aggregators' time, and an answer came after its asker had given up.

**Fix.** A server asks at most 16 unanswered questions a second about a cluster, and first questions go before repeats.

The first fix kept eight questions open for 3 s each. When the coordinators of that night were restarted with it, steps began again within 30 s, and the second night ran on it.
But a model reading it saw that eight legs which cannot be settled yet keep the rest from their turn. So a turn now lasts for one question. On that, a night of 700 devices with the same faults merged 606 of 608 normal ones in full. None of 3,000 has run on it.

**Tests.** `test_a_slow_owner_settles_every_leg_however_many_devices_wait_for_that`, and `test_legs_that_cannot_be_settled_yet_keep_no_other_from_its_turn`.

**Cost.** Where hundreds of a cluster's legs wait for one version at one coordinator, each is asked about less often: 400 in 25 s.
