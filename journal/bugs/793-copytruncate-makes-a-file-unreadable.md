# 793. After `copytruncate`, a whole file is unreadable

**Showed.** A writer had not opened its log for appending. After `copytruncate`, the log began with zero bytes. None of its sound lines was read.

**Found by.** A model testing against the documentation of other programs, on `66e4b0a1`.

**Cause.** `read_file` guesses the encoding from the first four bytes. It takes zero bytes for UTF-32.

**Open.** No fix was tried.

**Test.** An expected failure in `tests/device/test_open_bugs.py`.
