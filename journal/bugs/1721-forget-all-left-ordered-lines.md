# 1721. `forget --all` left followed lines that waited for `retrain`

**Found by.** A model testing the fix of bug 1522.

**Showed.** 876 such lines were all trained afterwards.

**Cause.** Their rows have no text, and are not their file's.

**Fix.** They are dropped too.

**Test.** `test_followed_lines_that_wait_for_retraining_are_never_trained_once_all_is_forgotten`.

**Cost.** None.
