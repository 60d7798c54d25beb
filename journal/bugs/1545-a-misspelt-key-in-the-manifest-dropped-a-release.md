# 1545. A flipped bit in a backup's manifest dropped the release

**Found by** a model testing the operator's tools.

**How it showed.** One digit of a version's key was changed in `manifest.json`. `restore` went on without that version, though its file was sound and nobody had given `--give-up`.

**Cause.** The misspelt key named a missing file that the ledger did not need, and the right one was not listed.

**Fix.** If any file seems damaged, `restore` also takes the unlisted versions, updates and sets whose content matches the hash in their name.

**Test.** `test_a_sound_version_whose_name_is_damaged_in_the_manifest_is_restored`.

**Cost.** None. Damage to the log's hash, or to its first or last number, still has `restore` refuse the backup.
