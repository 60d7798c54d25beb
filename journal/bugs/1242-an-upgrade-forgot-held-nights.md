# 1242. In an upgraded deployment, a rebase trained nights that had been held

**Found by** a model testing the operator's tools.

**How it showed.** 0.2.0 held a night of wrong labels, 15 rounds before the upgrade. A later rebase trained it again, and released it at 50% accuracy. From 0.1.0 that needed no wait, and a restore did the same.

**Cause.** The converter left the lasting list of what is set aside empty, and the old rules had dropped stints after 14 rounds. Rows that were converted from 0.1.0 had no leg, so no such list could match them.

**Fix.** The converter fills the list from the reviews. A device takes each row's leg from its history, which has every update's leg and positions.

**What that left.** An old ledger has no trace of a night before its cluster's last 29 reviews, nor a device of a leg that has left its history. Nothing that is stored tells those examples from sound ones: a history in which that night passed leaves the same reviews, stints and rows.

**Closed** by asking: a rebase trains nothing again unless [`--from-round`](../how-far-back-a-rebase-trains.md) names it. `test_a_rebase_does_not_train_a_held_night_of_which_the_old_ledger_has_no_trace`.

**Test.** `test_nights_that_were_set_aside_stay_left_out_though_the_old_rules_had_dropped_their_stints` and `test_a_rebase_parks_a_night_of_the_old_release_that_was_set_aside`.

**Cost.** None.
