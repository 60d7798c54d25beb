# 382. A crash in a store's first moments needed an operator

**Showed.** One node has synced the first entry and the other two nothing. After a crash the gates said "two disks are empty".

**Found by.** [The model](../recovery-model.md), in 4 of 10 runs. It was not reproduced on real nodes, where the window is milliseconds.

**Mended.** A disk that enters a generation with an empty log has nothing to catch up on, and counts at once.

**Test.** `test_nothing_confirmed_is_lost_or_changed_and_the_store_always_recovers_by_itself`.
