# 217. A small saved file with a few repeats is trained again when it is reordered and added to

**Mended for the queue and `--files unique`** by [an identity for each example](../example-identity.md). Nothing is inferred from how often lines repeat. A rewritten path's known lines are unsure, and one example under `--files unique`. Test: `tests/device/test_histories.py`. What follows is of release 0.1.0.

**Showed.** In made-up histories of files of 10 to 250 lines, of which one in 20 repeated another, and which were filtered, shuffled and added to, about one trained line in 12 had been trained before. With no repeats, none had.
Beside another file whose lines mostly repeat, a file that was shuffled and added to was trained again whole, even if its lines had ids.

**Found by.** The author of the fix for bug 159.

**Cause.** Scattered matches are put down to the device's usual repeats, with a margin for chance that is wide in a small file. Lines that are trained again then count as repeats themselves, and widen it.

**Fix.** Such matches are looked at again, by the lines that occur just twice. Honest twins fall within the former file, or within the new one, as readily as one in each, however common they are.
If most matches are such lines, and they are too many for that, or lie together in their former order, or have ids, the matches are unsure. Nothing more is called saved.

Lines that were trained again, in 100 histories of four rewritings each, with about 34,500 lines written:

| Added to, and | Before | Now | Beside a file of repeats, before | Now |
| --- | --- | --- | --- | --- |
| filtered | 4,299 | 148 | 10,523 | 305 |
| shuffled | 2,358 | 0 | 83,421 | 27 |
| shuffled among the new lines | 616 | 0 | 84,193 | 0 |
| filtered and shuffled | 3,066 | 197 | 32,912 | 234 |
| filtered, and shuffled among the new lines | 3,298 | 410 | 30,472 | 564 |

Days of honest draws from stocks of 50 to 30,000 items, sorted or not, and kept for one to four days, were trained just as before, on all of 7,680 nights.

**No fix** for the rest. Those matches are as many as honest repeats often give, and lie as those do, so any rule that left them out would leave out honest days too.

**Test.** `test_a_small_file_with_a_repeat_is_not_trained_again_when_it_is_shuffled_among_new_lines`, and the three after it.
`test_nor_a_few_lines_of_a_file_with_repeats_that_are_shuffled_among_many_new_ones` is expected to fail.

**Cost.** Those lines are unsure and not saved, so their device is not "done" until they are deleted. A day's part of a list that replaces the day before's is now unsure, as in [bug 159](159-a-days-part-of-a-list-is-called-saved.md),
even if other lines on the device repeat. Those used to excuse it.
