# 789. Erasing needed as much room as the text

**Found by.** A model testing against SQLite's documentation.

**Showed.** Fourteen rounds after a large day, a device on a small disk stopped for good, and `forget` failed.

**Cause.** One transaction erased all, and SQLite copies each page that it clears into its journal.

**Fix.** Each transaction erases about 1 MB.

**Test.** `test_erasing_takes_little_room_however_much_text_there_is`.

**Cost.** A commit for each megabyte.
