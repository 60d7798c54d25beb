# 982. `rebase` kept an incomplete backup, and deleted a version's only copy

**Found by** a model a model testing the fixes to verdicts and exports.

**How it showed.** A blob was away during a killed rebase's backup, and back for the second run.

**Cause.** The fix of 929 compared the log, and not the blobs.

**Fix.** A backup counts only if it has every blob that the state needs. `rebase` also says what a new one lacks.

**Test.** `test_a_rebase_keeps_an_earlier_backup_only_if_it_has_every_blob`.

**Cost.** None.
