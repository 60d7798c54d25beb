# 1029. A new day's log was taken for the last one, mended

**Found by.** A model testing devices.

**Showed.** Each of four canned notes was followed by a line that is no example. 40 of Monday's 300 were called saved, and never trained.

**Cause.** Any number of lines could stand where a broken one was, so Sunday's file had only to be a subsequence of Monday's.

**Fix.** If a line that has come repeats another of the file, it is a mend only under the same path, with a broken line gone for each that has come. Otherwise the matching lines are parked. If it has gained broken lines there, and more sound ones than it had holes, it is new. Two earlier forms of this rule were bugs 1075 and 1079.

A new file still looks like a mend if it has all of the last one's lines, and others only where broken ones were, and either those repeat none or it passes that count. No rule can tell: the last file, mended and renamed, has the same bytes, and must not be trained again. `test_a_new_day_that_repeats_the_last_but_for_its_broken_line_is_trained_whole` is expected to fail.

**Test.** `test_a_new_day_of_repeating_lines_is_not_taken_for_the_last_one_mended`.

**Cost.** If a mended line repeats another, parting two that ran together or renaming the file at once parks the saved ones, until `fleettune queue drop`.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). No file is taken for another one mended. Its repeats are unsure, or new under `--files append`. A real mend now costs one `fleettune queue drop`.

**Test.** `test_a_new_day_that_repeats_the_last_but_for_its_broken_line_is_not_called_saved` in `tests/device/test_following.py`. It replaces those above.
