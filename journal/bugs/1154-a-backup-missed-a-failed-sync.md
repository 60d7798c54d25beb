# 1154. A backup did not notice that its disk had lost a write

**Found by** a model reading the store's code.

**How it showed.** With a disk that fails a sync, the backup ended well, with a manifest.

**Cause.** It relied on `os.sync`, which reports no error.

**Fix.** Each file and folder is synced before the manifest is written.

**Test.** `test_a_backup_whose_disk_fails_a_sync_is_not_finished`.

**Cost.** One sync for each blob.
