# 944. `archive` was up to date over an empty file

**Found by** a model a model testing the fixes to the store.

**How it showed.** Its newest file had no bytes, and it ended with 0.

**Cause.** gzip reads a file of no bytes as one of no lines.

**Fix.** An empty file is damaged. Earlier files are still read only by `audit`.

**Test.** `test_an_archive_whose_last_file_is_damaged_is_not_called_up_to_date`.

**Cost.** None.
