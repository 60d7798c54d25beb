# 1900. Honest repeats fitted the ends of deleted files

**Found by.** A model testing the fix of bug 1760.

**Showed.** An application wrote 24 files a day from a menu of 60 lines, and deleted the last day's. Each night 6 to 8 new lines were unsure.

**Cause.** A run of lines counted if the former file had it once, however often other files had it, and every pair of files was tried.

**Fix.** The run must also have a line that has no other equal in any remembered file.

**Test.** `test_hourly_files_of_repeating_lines_are_trained_whole_as_the_last_days_are_deleted`.

**Cost.** One pass over the rows in a reading in which a file fits. A trimmed file with only common lines is known by a rotated name alone. A rare line can still fit by chance.
