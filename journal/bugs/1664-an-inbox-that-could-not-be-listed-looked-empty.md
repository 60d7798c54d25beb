# 1664. An inbox that could not be listed looked empty

**Found by.** A model reading the inbox.

**Showed.** Its files were never taken, and nothing said so.

**Cause.** `glob` hides that error.

**Fix.** The log names it, and `status` counts it as a file that is left.

**Test.** `test_an_inbox_that_cannot_be_listed_is_reported`.

**Cost.** None.
