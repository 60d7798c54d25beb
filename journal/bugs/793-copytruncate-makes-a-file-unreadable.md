# 793. After `copytruncate`, a whole file is unreadable

**Showed.** A writer had not opened its log for appending. After `copytruncate`, the log began with zero bytes. None of its sound lines was read.

**Found by.** A model testing against the documentation of other programs, on `66e4b0a1`.

**Cause.** `read_file` guesses the encoding from the first four bytes. It takes zero bytes for UTF-32.

**Fix.** Four zero bytes are not shown to the guess, so the file is UTF-8. The zeros before the first line are passed over, a megabyte at a time.

**Test.** `tests/device/test_copied_files.py`.

**Cost.** None. The lines of such a log in UTF-16 are reported as broken.
