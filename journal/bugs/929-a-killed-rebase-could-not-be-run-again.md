# 929. A rebase that was killed after its backup refused to run again

**Found by** a model testing the operator's tools.

**How it showed.** It said that the folder "already holds a backup".

**Cause.** It always took a new one.

**Fix.** It keeps a sound backup of this store, if the log has only ticks since.

**Test.** `test_a_rebase_that_was_killed_after_its_backup_runs_again_unless_the_ledger_has_changed`.

**Cost.** None.
