# 263. New lines that came in bursts, or sorted, were called saved and never trained

**Mended** by [an identity for each example](../example-identity.md). No run of equal lines is taken for evidence. They are unsure if their path is rewritten, and `--files replace` trains them. Test: `test_an_overwritten_files_known_lines_are_unsure_until_the_user_says_replace`. What follows is of release 0.1.0.

**Showed.** Each day's file had 40 items from a stock of 200, each written up to 12 times in a row, and replaced the last. Over a quarter of all lines were called saved, and none of those was trained.
So were a third of a day's sorted draws where a few items were favoured, and now and then a first line that equalled the day before's last.

**Found by.** The author of the fix for bug 217, in the honest histories that it was to leave alone.

**Cause.** A run of matching lines was judged as if each line were drawn by itself. A burst is one coincidence and not twelve, and two sorted files go on alike far more often than two shuffled ones.

**Fix.** Equal lines in a row count once, unless the two files have much else in common ([which was missed at first](269-a-rewritten-file-of-bursts-was-trained-again.md)). A run that the file's usual repeats could give is unsure, unless most of the file is in runs, as after an edit. No line of those bursts is now called saved.

**Failed attempt.** Taking such runs for no match at all trained the sorted days whole. But a log full of repeats that had lost a line here and there would then be trained again, so it was not kept.

**Was open** where a file that replaces another opens with just the line that ended it, and no line has repeated so far, or where two sorted files share a run against odds of a thousand to one. That was 5 lines in about 12,000 made-up days.
Calling a single such line unsure was tried. It leaves the line of a log that is erased but for its last unsure too, which looks the same, and failed `test_only_the_new_examples_are_trained`. `test_a_new_files_first_line_is_trained_though_it_equals_the_last_of_the_file_that_it_replaces` is an expected failure.

**Test.** `test_so_are_those_that_come_in_bursts`, `test_honest_repeats_that_fall_into_a_run_by_chance_are_not_called_saved` and the next, and for the other side `test_a_log_full_of_repeats_that_loses_every_twelfth_line_is_still_saved`.

**Cost.** Where lines repeat, about one line in 50 of a sorted day is unsure ([far more](269-a-rewritten-file-of-bursts-was-trained-again.md) if they repeat much), and so are a few saved lines that are kept above many new ones. Saved bursts are taken for new if they are under half of their former file and of their present one, and do not open it.
