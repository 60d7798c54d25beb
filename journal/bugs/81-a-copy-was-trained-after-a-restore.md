# 81. A copy of a file was trained after a restore

**Showed.** After a restore to a backup in which a device had saved nothing, both a file and its copy were trained.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** The copy's lines were no longer unsure once the position was 0. They were known lines by then, and only new
files are searched for copies.

**Fix.** At position 0 the inventory forgets its files, so every line is met anew and the copy is found again.

**Test.** `tests/device/test_once.py`, `test_a_copy_is_still_one_after_a_restore`.

**Cost.** None.
