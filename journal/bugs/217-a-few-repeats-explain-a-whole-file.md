# 217. A small saved file with a few repeats is trained again when it is reordered and added to

**Open.**

**Showed.** In made-up histories of files of 10 to 250 lines, of which one in 20 repeated another, and which were filtered, shuffled and added to, about one trained line in 12 had been trained before. With no repeats, none had.

**Found by.** The author of the fix for bug 159.

**Cause.** Scattered matches are put down to the device's usual repeats, with a margin for chance that is wide in a small file. Lines that are trained again then count as repeats themselves, and widen it.

**Fix.** None was tried, for lack of time. Matches that cover all of a former file could count against chance.

**Test.** `test_a_small_file_with_a_repeat_is_not_trained_again_when_it_is_shuffled_among_new_lines`, a strict expected failure.
