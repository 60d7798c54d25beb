# 1320. `archive` skipped records that a second restore brought back

**Found by** a model reading the store's code.

**How it showed.** An older backup was restored and archived, and then a newer one. The records between the two were never archived, and no gap was reported, even once they were trimmed. A damaged file went unnoticed unless it was the last, and one that was moved away was not written again.

**Cause.** The highest number in the folder stood for all below it. Numbers jump at a restore, so a file's name claimed records that it lacked.

**Fix.** `archive` works out which numbers the folder holds, from the restores inside its files, and writes a file for each stretch that the store has and the folder lacks. It checks every file that the store could still replace. The audit follows the restores back from the latest record, so it reads files in any order, and checks what a later restore brought back.

**Test.** The last three of `tests/ops/console/test_archive.py`, such as `test_a_newer_backups_records_are_archived_though_an_older_one_was_restored_first`.

**Cost.** Each run unpacks the files of the rounds that the log keeps, not one. Older files are checked only by `audit`.
