# 1564. Under `unique`, a wiped device trains saved lines again if its first export lacks them

**Found by.** A model testing the fix of bug 1232.

**Showed.** The first export after a loss had 100 of 120 saved lines, and was parked. The next had all, in another order, and the 20 were trained.

**Cause.** Only the first export is doubted, if it has the lines that the bookmark knows.

**Fix.** None is possible within the bookmark. Had the application dropped those 20 for good and added 20 new ones, every hash that the device can test would be the same, and they must be trained. To doubt both would park each later export's new lines for ever.

**Test.** `test_saved_lines_that_the_first_export_after_a_loss_lacks_are_not_trained_again` is expected to fail.

**Cost.** None.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). The new disk has the hashes of the lines that the first export lacks.

**Test.** `test_with_unique_saved_lines_that_the_first_export_after_a_loss_lacks_are_not_trained_again` in `tests/device/test_catching_up.py`. It replaces those above.
