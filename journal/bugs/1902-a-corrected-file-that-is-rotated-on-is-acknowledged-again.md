# 1902. A corrected file that is rotated on is acknowledged again

**Found by.** A model testing the fix of bug 1760.

**Showed.** One line of 200 was corrected, and all were acknowledged again, if `day.jsonl.1` then became `day.jsonl.2`, a dated file was compressed, or `day.jsonl` was rotated twice.

**Cause.** Only the name from before any rotation was looked up, and of two new files the older was chosen.

**Fix.** The name without `.gz` is looked up too, and the file with most of the former one's lines is chosen.

**Left.** `day.jsonl.1` to `day.jsonl.2`. An application that numbers its days upwards, and deletes the last, leaves the same names, and all its honest repeats would be unsure. So that rule was not built.

**Test.** `test_a_corrected_file_is_told_from_the_next_days_once_both_are_rotated`, whose last case is expected to fail.

**Cost.** None.
