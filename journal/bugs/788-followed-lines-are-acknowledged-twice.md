# 788. Followed lines are acknowledged twice

**Showed.** Lines of followed files were trained and acknowledged twice, with no word. It happened in five ways.

**Found by.** Two models, testing devices and privacy, on `66e4b0a1`.

**Cause.** Each way has its own.

1. Lines that were skipped as too long are in two files when `token_limit` is raised. `settle_twins` runs before they are set waiting again.
2. Under `--files replace`, one day is compressed after the next is written. The new file is read first, and the old one is then no longer known.
3. An old disk is put back after a log grew and was rotated. `_find_its_beginning` goes by the path, which the rotation changed.
4. A saved file is being copied as the folder is read. `_queue_for` does not know a file that is only the beginning of another.
5. A device of a depot loses its state folder and its note. If its newest file is small, it does not find its former bookmark.

There is no single cause. The second, third and fifth took a path, or the order of files, for a file's identity.

**Fix.**

1. Rows are compared each time the next ones are chosen, and not only as files are read. That also covers `queue train` in mid-round.
2. A file that was replaced is new only if it comes back under the same path.
3. A file that begins as a saved span does is parked under any name, if it is too short to hash or the disk is an image. A device makes its database as it starts, so each image has its mark.
4. A file that has only the first lines of another is parked, and is judged anew when it changes. Calling it a copy would lose the first lines of a new file that repeats another's by chance.
5. The proof is a run within one file, if any has 16 lines. That file may be one that the depot shares, so a newcomer refuses a bookmark whose latest small files it lacks.

If all of a depot device's files have under 16 lines, its proof still spans files. So a newcomer also tries each file at each shorter length, between its neighbours by name, which finds the proof if one has grown.

Two cases remain, each with an expected failure. If several of those files have grown, the proof is lost. Nothing says how long each was, and 16 lines can be shared among files in 32,768 ways from each file on, where one grown file takes some 200 hashes. A proof of fewer lines could be a neighbour's by chance. And a new state folder takes a file for new if it has another name than the saved one, is as long, and differs: that is what honest repeats look like.

**Test.** `tests/device/test_copied_files.py`, `test_forerunners.py`, and the scenarios `untimely_copies*` and `rotated_files_with_old_disks` of `test_histories.py`.

**Cost.** A short new file whose lines are all the first ones of another waits until it grows. After a lost or old disk, a file is parked more often for sharing its first line with a saved one. Under `unique`, choosing each 4,096 rows groups all waiting rows once more.

**Closed in 0.4.0.** For the fifth way, the proof of 16 lines is gone, and a depot's device gives [`--name SERIAL`](../one-name-one-folder.md#the-serial). `test_a_serial_finds_the_name_of_a_device_that_joined_without_one_and_whose_small_files_have_all_grown`. Its script now gives that option, and shows the bug without it.
