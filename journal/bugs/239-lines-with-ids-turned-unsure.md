# 239. Saved lines with ids of their own turned unsure every night

**Showed.** An application rewrote one file each night with its last three days' lines, sorted by customer, each with an `"id"`. From the fourth night all the saved ones were unsure,
the device was not done, and `--retrain-unsure`, which its log advised, trained 76 of them twice.

**Found by.** A tester of [the fix that caused it](159-a-days-part-of-a-list-is-called-saved.md).

**Cause.** The new doubt about a reordered part of a former file saw only digests, and so could not know of the ids that are meant to remove it.

**Fix.** A file in which every line has an id is not doubted in that way.

**Test.** `test_a_sorted_file_of_the_last_three_days_leaves_no_doubt_if_its_lines_have_ids`.

**Cost.** None. Without ids, such a file's saved lines are still unsure.
