# 1700. `scrub --from` took no snapshot from the backup that had just been restored

**Found by** a model testing the fix of 1541.

**How it showed.** The blobs' files were deleted after a restore. `scrub --from` that same backup put none back.

**Cause.** The fix took only a backup of the same store, and a restore makes a new one.

**Fix.** It also takes a backup whose restore the log records right after that backup's end. Any other of the former store may have a history that was undone.

**Test.** `test_after_a_restore_deleted_snapshots_come_back_only_from_the_backup_that_was_restored`.

**Cost.** None. An earlier release's backup has no snapshot that this release reads, so restore that again.
