# 171. A near copy of a file, beside its original, was trained again

**Showed.** 200 lines with ids of their own were saved. A sorted copy was then put beside their file, and 192 were acknowledged again, in silence. So were 188 of a copy that lacked its fourth line.

**Found by.** The promise check.

**Cause.** A copy was known only by the one run with which it opens. Scattered lines were matched only against known lines that had left their place.

**Fix.** If nearly all of a file's new lines are in other files, or it has nearly all of another's, and the usual repeats do not explain that, those lines are unsure. That holds if the original is new too.
The first fix asked only for most of them, and went by the whole device's repeats. It left honest lines out, and was replaced.

**Test.** `test_a_near_copy_beside_its_original_is_unsure`, and `test_honest_repeats_of_files_that_are_still_there_are_trained`.

**Cost.** One more sort of the digests on a night with new lines. A day's file that is nearly all an earlier one's lines in another order is unsure, even if the work was truly done again: an `"id"` rules that out.
