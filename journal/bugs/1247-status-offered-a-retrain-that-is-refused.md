# 1247. After an upgrade from 0.1.0, `status` offered a `retrain` that was refused

**Found by** a model testing the operator's tools.

**How it showed.** `retrain` ordered the newer round, and then ended with "Nothing was done" for the one from before the upgrade.

**Cause.** Only the ledger's rule knew that such a round cannot be ordered.

**Fix.** It counts as too old, for `status` and the command too.

**Test.** `test_retrain_and_status_both_call_a_round_from_before_the_first_upgrade_too_old`.

**Cost.** None.
