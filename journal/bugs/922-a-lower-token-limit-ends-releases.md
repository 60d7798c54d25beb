# 922. Lowering `token_limit` ended all releases

**Showed.** After the limit went from 64 to 60, with long examples, every night was `unmeasured`, one of wrong labels too.

**Found by.** A model testing the operator's tools.

**Cause.** Held-back examples that were longer than the limit were left out, so nobody could vote on a released night.

**Fix.** They are cut to the limit when they are read.

**Test.** `test_examples_that_were_held_back_under_a_higher_token_limit_are_cut_to_it` in `tests/device/test_held_back.py`.

**Cost.** None.
