# 2200. A parted clone trained again the lines that it shared with its original

**Found by.** The promise check, on a commit of 0.4.0 before its release.

**Showed.** A folder was copied while 100 lines waited in it, and the two were given different names. 180 were acknowledged, with no word.

**Cause.** A new name began with no record of what the old one had saved or had waiting.

**Fix.** The parted folder keeps its former key until its first round, and fetches that name's [list](../list-of-lines.md) with it. Saved lines stay saved, and those that wait there are parked. If the list is as it was at the parting, all that the folder had then is parked.

**Test.** `test_examples_that_both_clones_have_are_saved_under_one_name_only` and the one after it, in `tests/device/test_clones.py`.

**Cost.** A machine made from an image that had followed files has them parked once, with the lines that they gain before its first round.

**Left.** If the former name is revoked first, its list cannot be fetched, and the device's log says so. Lists that are given to `Trainer.train` are not parked, since the folder did not have them.
