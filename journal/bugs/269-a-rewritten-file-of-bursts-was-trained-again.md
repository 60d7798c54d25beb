# 269. A rewritten file with equal lines in a row was trained again whole, every night

**Mended** by [an identity for each example](../example-identity.md). A rewritten path's known lines are neither trained nor called saved until `--files` says which. Test: `test_an_overwritten_files_known_lines_are_unsure_until_the_user_says_replace`. What follows is of release 0.1.0.

**Showed.** A file that was kept sorted, or newest first, or cut to its last 100 lines, was trained again each night if its lines came in bursts. Of 240 lines written in three nights, 460 were trained.

**Found by.** A tester of the fix for [bug 263](263-repeats-in-bursts-were-called-saved.md), which caused it.

**Cause.** That fix counted equal lines in a row once. Sorting makes every repeat a burst, so no run was rare, and the scattered matches were then put down to usual repeats.

**Fix.** A run that is rare only with its bursts counted in full is a match if it opens the file and ended a former one, or if half of either file is in the other. It is unsure unless the file has nearly all of the former one, with 8 or more different lines.
Where the file has nearly all of the former one, the saved lines that its runs miss are unsure.
In made-up histories of 129,495 lines, weighted towards repeats, 120 were trained twice: 26,800 before this fix, and 3,400 before that of bug 263.

**Failed attempt.** Calling the run saved whenever the file has nearly all of the former one. Honest days of a few long stretches often do, and one line in 23 of those was called saved. If it had to be in one run, one in 90 still was.

**Test.** `test_a_rewritten_file_of_equal_lines_in_a_row_is_not_trained_again`, and for the other side `test_a_day_of_long_stretches_is_not_called_saved_for_fitting_into_the_day_before`.

**Cost.** Where each day's file replaces the last and is long stretches of ten or fewer different lines, a third to a half of the new lines are unsure, since a rewriting looks the same. Such a file's saved lines are unsure once it is sorted or cut, and so are a third of the lines of a sorted file with many repeats.
So are 35 to 45% of an honest day's lines if it is sorted, repeats itself much, and replaces the last: a tester of this fix measured that. Before either fix as many were left out, in silence.

**Was open.** Such a day that has 95% of the last one's lines, of 8 or more kinds, is taken for that file with lines added, and those are called saved: 294 of 4,440 lines in one made-up history, and 1,117 of 1,873 in another.
A cumulative sorted file is the same byte for byte, so no rule can serve both. `test_a_sorted_day_that_has_all_of_the_last_ones_lines_is_trained` is an expected failure.
