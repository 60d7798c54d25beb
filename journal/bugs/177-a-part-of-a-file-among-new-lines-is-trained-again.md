# 177. Part of a saved file, mixed with new lines beside it, is trained again

**Mended for the queue and `--files unique`** by [an identity for each example](../example-identity.md). Under `--files unique` equal lines are one example in any file. Otherwise a new path is new data, by rule. Test: `test_with_unique_a_cumulative_sorted_file_and_its_exports_are_trained_once`. What follows is of release 0.1.0.

**Showed.** Half of a saved file was shuffled among 50 new lines in a second file. All 150 were trained, in silence.

**Found by.** A tester of the fix for near copies.

**Cause.** The device has only digests, and two days' work from one list of items gives the same ones.

**Fix.** None. Doubting any overlap of over half was tried: a daily 60 items of 100 were then all unsure from the seventh day on, which is worse.
Doubting it only where every line has an `"id"` was tried too. The mixture's 50 new lines alone were then trained. But an id that names the item left 500 of 600 honest lines unsure, and one that counts each day's lines from 0
left 1,051 of 3,000, where now all are trained. Lines that name their item are just what a saved file's would be, so no rule can train the one and not the other.

**Test.** `test_a_part_of_a_saved_file_that_is_shuffled_among_new_lines_beside_it_is_not_trained_again`, a strict expected failure.
