# 1802. An outage of the store cut the vote short

**Showed.** Four of six had voted when the store was paused, or only its leader. The verdict was made from those four, and released a night that had ruined the other two's work.
At the window's end, the same pause left a sound night unreleased, since nobody could vote (1801).

**Found by.** A model testing the core.

**Cause.** Servers still beat through the node that is left, so the outage counted as the voters' time. The verdict was also made before the ledger was read to its end, and not looked at again.

**Fix.** Each look at the votes first reads the ledger to its end. A read that fails, or takes as long as a server takes to count as lost, begins the voters' time anew.

**Test.** `test_slower_voters_have_all_their_time_after_a_fault`.

**Cost.** A few reads a second for each cluster during the vote. With a very slow store and an absent voter, the verdict waits up to `coordinator.measure_s`. A stall of under 4 s still counts as the voters' time.
