# 961. The inbox queued half of a table's row

**Found by.** A model testing the fixes to devices' examples.

**Showed.** Another user's writer had flushed in mid-row. The answer `repacki` was queued, and the other 50 of 100 rows never were.

**Cause.** A last row with no line break was taken for whole, though the file might be open. Likewise, a file that had only its header when it was taken could never gain a row.

**Fix.** Such a table is not read until its last row has a line break, or it is known to be closed. A kept file that had no example is taken anew when it grows.

**Test.** `test_a_file_that_is_read_after_each_character_gives_only_its_whole_examples`.

**Cost.** Without `CAP_LEASE`, another user's finished table with no line break at its end goes to `rejected/`, with that cause. It looks the same as one that is cut.
