# 1323. One damaged file made `restore` refuse a whole backup

**Found by** a model reading the store's code.

**How it showed.** With one byte gone from an old version, an update or a spare snapshot, nothing could be restored. With no other copy, every enrolment and adapter was lost.

**Cause.** The backup was checked as a whole, though a restore can already do without blobs that a backup never had.

**Fix.** `restore` works from the sound files, also of an earlier release's backup. It passes over a damaged file that the ledger does not need. For any other it still refuses, since another copy may have it, and `--give-up` then goes on and names what is lost. With a damaged log, the backup ends at its newest sound snapshot, which since 1415 is of its end. With neither, or with no manifest, nothing can be restored.

**Test.** `tests/ops/operator/test_damaged_backups.py`.

**Cost.** A restore hashes the backup once more.
