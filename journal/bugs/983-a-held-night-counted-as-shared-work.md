# 983. A restore still withdrew the backup's own release if a night had been held

**Found by** a model a model testing the fixes to verdicts and exports.

**How it showed.** As in 928, with a held night before the histories parted.

**Cause.** A stint that was already set aside counted as work that the rollback was meant for.

**Fix.** Only stints that the backup keeps count.

**Test.** `test_a_rollback_in_another_history_holds_only_if_the_backup_has_work_that_it_set_aside`.

**Cost.** None.
