# 1744. Lines that the user called new were parked again

**Found by.** A model testing the fix of bug 1563. The bug is older.

**Showed.** Under `--files unique`, a wiped device parked an export, which another then replaced. `queue train NAME` said that 40 examples would be trained, and the next round parked them again.

**Cause.** A waiting row took the furthest state of its equals, here the parked rows of the file that had gone.

**Fix.** Once the user has called a row new, its unsure equals do not count. Saved, held-back and dropped ones still do.

**Test.** `test_lines_that_the_user_calls_new_are_trained_once_though_their_equals_stay_parked`.

**Cost.** None.
