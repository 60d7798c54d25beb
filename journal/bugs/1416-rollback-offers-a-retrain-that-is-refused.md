# 1416. `rollback` offers a `retrain` that is refused

**Found by.** A model testing the fixes of restores and upgrades.

**Showed.** After an upgrade from 0.1.0, a rollback of that release's night advised `retrain`, which ended with 1.

**Cause.** As in 1247, the advice did not ask whether those rounds can be ordered.

**Fix.** It says what `retrain` says of rounds that are too old.

**Test.** `test_a_rollback_advises_retraining_only_for_rounds_that_can_be_ordered`.

**Cost.** None.
