# 2200. A parted clone trained again the lines that it shared with its original

**Found by.** The promise check, on a commit of 0.4.0 before its release.

**Showed.** A folder was copied while 100 lines waited in it, and the two were given different names. 180 were acknowledged, with no word.

**Cause.** A new name began with no record of what the old one had saved or had waiting.

**Fix.** The parted folder keeps its former key until its first round, and fetches that name's [list](../list-of-lines.md) with it. Saved lines stay saved, and those that wait there are parked. If the list is as it was at the parting, all that the folder had then is parked. So it is if the former key is refused: the first fix only logged that, and trained 100 lines again (2201).

**Test.** `test_examples_that_both_clones_have_are_saved_under_one_name_only` and the two after it, in `tests/device/test_clones.py`.

**Cost.** The first form of this fix also parked what an image's machine added before it first reached a coordinator. Now only what it had at its start is. A machine made from an image that had followed files has them parked once, with the lines that they gain before its first round.

**Left.** Lists that are given to `Trainer.train` are not parked, since the folder did not have them.
