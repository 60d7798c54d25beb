# 1902. A corrected file that is rotated on is acknowledged again

**Found by.** A model testing the fix of bug 1760.

**Showed.** One line of 200 was corrected, and all were acknowledged again, if `day.jsonl.1` then became `day.jsonl.2`, a dated file was compressed, or `day.jsonl` was rotated twice.

**Cause.** Only the name from before any rotation was looked up, and of two new files the older was chosen.

**Fix.** The name without `.gz` is looked up too, and the file with most of the former one's lines is chosen.

**Left.** `day.jsonl.1` to `day.jsonl.2`. An application that numbers its days upwards, and deletes the last, leaves the same names, and all its honest repeats would be unsure. So that rule was not built.

**Test.** `test_a_corrected_file_is_told_from_the_next_days_once_both_are_rotated`, whose last case is expected to fail.

**Cost.** None.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). The device no longer guesses which file is whose. A line that equals a saved one is unsure under any name, until the user has said how files are written. With `--files append`, an edited file under a new name is new, as that option says.

**Test.** `test_an_edited_file_has_only_its_new_lines_trained_under_any_name_on_any_disk` in `tests/device/test_catching_up.py`. It replaces those above.
