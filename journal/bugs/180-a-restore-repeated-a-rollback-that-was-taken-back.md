# 180. A restore repeated a rollback that had been taken back

**Showed.** After a backup, the operator rolled back to an old version, and then to the newest again. A restore withdrew the backup's release, gave devices the old version, and set a night's examples aside.

**Found by.** A tester of the operator's tools.

**Cause.** [A restore keeps later rollbacks](90-a-restore-undid-a-rollback.md). It passed over the second, whose weights the backup lacked, and so kept the first.

**Fix.** A note says when its target was made. A rollback to a version from before an earlier rollback takes that one back.

**Test.** `tests/ops/operator/test_late_commands.py::test_a_restore_keeps_no_rollback_that_a_later_one_took_back`.

**Cost.** Two more numbers in each line of `authority/rollbacks.jsonl`.
