# 904. A rollback past 14 rounds undercounts, and `retrain` then says that nothing was done

**Showed.** After 18 nights that awaited approval, a rollback to the release counted 1,260 of 1,512 examples. `retrain` gave 14 orders, and then ended with "Nothing was done".

**Found by.** A model testing the core.

**Cause.** The ledger forgot old stints behind the baseline, though the release was older still. The command ordered every round that was set aside, and failed on the first that was too old.

**Fix.** A stint is forgotten only once it is behind the release too. The command leaves out rounds that are too old, and says so.

**Test.** `test_a_rollback_counts_nights_that_await_approval_however_old_and_only_recent_ones_can_be_retrained`.

**Cost.** One stint for each night since the last release.
