# 970. A rollback to a higher number withdrew nothing

**Showed.** Nights 2 and 3 both built on night 1. The operator went to 2, and then to 3. A device that was off kept night 2, with 0 of 40 right answers, and that night's examples went on voting.

**Found by.** A model testing the fixes to adapters.

**Cause.** A rollback withdrew what had a higher number than its target. Once rollbacks have made branches, a lower number need not be behind the target.

**Fix.** A rollback to withdrawn weights also withdraws whatever the stints show is not behind them.

**Test.** `test_a_rollback_to_a_higher_number_withdraws_the_branch_that_it_leaves` in `tests/gate/test_mishaps.py`. The state machine now keeps each version's parent, and checks every rollback by that. It found two holes in the first fix: a rollback to the base model under a new number, and a branch whose stints were forgotten.

**Cost.** None.
