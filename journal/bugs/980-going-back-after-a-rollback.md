# 980. After a rollback, going back to 0.2.0 ended in a traceback

**Found by** a model a model testing the fixes to verdicts and exports.

**How it showed.** 0.2.0's `restore` failed with the store already emptied.

**Cause.** The fix of 928 added a fact to the lines of `rollbacks.jsonl`, which 0.2.0 unpacks.

**Fix.** The stints are in `rollback-stints.jsonl`. A rollback that was killed before it wrote them holds in every history.

**Test.** `test_a_rollback_in_another_history_holds_only_if_the_backup_has_work_that_it_set_aside`.

**Cost.** None.
