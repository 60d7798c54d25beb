# 1155. `scrub --from` refused a whole backup for one damaged file

**Found by** a model reading the store's code.

**How it showed.** A lost blob could not be put back from a backup that had it sound.

**Cause.** The backup was checked as a whole, as for a restore.

**Fix.** Only the blobs that are needed are checked, each by its hash, in each backup named. With `--give-up`, a needed blob that is damaged there too still ends the command, since another copy of the backup may have it.

**Test.** `test_a_backup_with_one_damaged_file_still_mends_what_it_has_sound`.

**Cost.** None.
