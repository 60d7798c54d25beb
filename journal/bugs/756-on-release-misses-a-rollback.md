# 756. `--on-release` was not told of a rollback if its last run had failed

**Showed.** The command loaded a bad release and then failed. After the rollback it was never run, so the application served the withdrawn weights.

**Found by.** A model testing devices.

**Cause.** Only a run that succeeded left a trace, so good, bad, good looked like no change.

**Fix.** What the application is known to have is erased before each run, and noted after it. It is in the names of empty files, since a full disk could not rewrite the memo. See [the design](../the-right-adapter.md).

**Test.** `test_an_application_whose_last_run_failed_is_told_of_the_rollback` in `tests/gate/test_mishaps.py`.

**Cost.** The command runs once more after an upgrade from 0.2.0, whose note cannot be trusted.
