# NN. A restore undid a rollback

**Showed.** Restoring a backup from before a `rollback` released the withdrawn version again.

**Cause.** The rollback was only in the records that the restore lost.

**Fix.** Rollbacks are noted in `authority/`, as revocations are, and `Restored` carries those that came after the backup. A `retire` is still undone like any other later command, as the runbook says: a cluster has no name that holds across two histories, as a version's weights do.

**Test.** `tests/ops/operator/test_late_commands.py`.

**Cost.** A file in `authority/`, and a field of `Restored`.
