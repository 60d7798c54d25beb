# 580. A restore made a device erase the examples that it needed again

**Showed.** A device saved 65 queued examples after a backup. The restore asked for it to be enrolled again, and it then skipped them as erased. They were in no version and on no disk.

**Found by.** [The promise check](../promise-check.md), seed 1100.

**Cause.** A revoked device erases what it has saved, and took every `not_enrolled` for a revocation. A restore gives that answer to any device that joined, or changed its key, after the backup.

**Fix.** The server knows which it is, and now says so. Only a revoked device erases.

**Test.** `test_a_device_that_a_restored_ledger_does_not_know_erases_nothing`.
