# 1901. A new day under a rotated name is unsure if the file that was read has gone

**Found by.** A model testing the fix of bug 1760.

**Showed.** `day.jsonl` was saved, rotated and deleted between two readings. Of the next day's 150 lines from a menu, in `day.jsonl-20270102`, 146 were unsure.

**Cause.** A rotated name now counts as the path.

**No fix is possible.** A sorted or filtered `day.jsonl` that is then rotated leaves the same names and lines, and would be trained twice. The same lines were already unsure if the device read them before their rotation. `queue train` settles them.

**Test.** `test_a_file_that_was_sorted_and_rotated_has_only_its_new_lines_trained` has the other history.

**Cost.** This is the cost of the fix of 1760.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). A rotated name no longer counts as the path, so under `--files append` these repeats are new.

**Test.** `test_with_append_honest_repeats_of_lost_files_are_trained` in `tests/device/test_catching_up.py`, and `tests/device/test_lines_at_random.py`. It replaces those above.
