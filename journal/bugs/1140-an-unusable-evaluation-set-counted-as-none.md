# 1140. An evaluation set with no usable example counted as none

**Showed.** After `token_limit` was lowered below all of a set's answers, with `held_back = 0`, a night of wrong labels was released. With votes, those decided in silence.

**Found by.** A model reading the verdict's code.

**Cause.** `judge` gave the same answer for no set and for an unusable one.

**Fix.** Such a night is `unmeasured`, and the verdict says what to do. Votes can still hold it.

**Test.** `test_an_evaluation_set_with_no_usable_example_releases_nothing`.

**Cost.** No release until the operator replaces or removes the set.
