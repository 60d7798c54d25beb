# 228. A device whose files were rotated as it read them sat out the night

**Showed.** Seed 62015. A device found both of its files gone, said so, and did not look again. The round closed with none of its 1,280 examples, which were trained in the next.
If a new file took the old name, as logrotate's `create` and `copytruncate` leave one, it did not even say so.

**Found by.** The promise check.

**Cause.** A reading lists the folder once, and then opens each file twice by its name.

**Fix.** After a reading, the device looks whether each name still leads to the file that was listed, and that is no shorter. If not, it lists and reads again, before it notes anything on its disk.
The third reading stands whatever happens, so that a file which is written anew all the time is still trained.

**Test.** `test_a_file_that_is_rotated_as_it_is_read_is_trained_that_night`, for four ways to rotate and both openings.

**Cost.** Up to three readings in place of one, where files are moved, deleted or replaced just then.
