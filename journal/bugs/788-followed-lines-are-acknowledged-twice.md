# 788. Followed lines are acknowledged twice

**Showed.** Lines of followed files were trained and acknowledged twice, with no word. It happened in five ways.

**Found by.** Two models, testing devices and privacy, on `66e4b0a1`.

**Cause.** Each way has its own.

1. Lines that were skipped as too long are in two files when `token_limit` is raised. `settle_twins` runs before they are set waiting again.
2. Under `--files replace`, one day is compressed after the next is written. The new file is read first, and the old one is then no longer known.
3. An old disk is put back after a log grew and was rotated. `_find_its_beginning` goes by the path, which the rotation changed.
4. A saved file is being copied as the folder is read. `_queue_for` does not know a file that is only the beginning of another.
5. A device of a depot loses its state folder and its note. If its newest file is small, it does not find its former bookmark.

**Open.** No fix was tried.

**Test.** Expected failures in `tests/device/test_open_bugs.py`, for the second and the fourth. The other three have none.
