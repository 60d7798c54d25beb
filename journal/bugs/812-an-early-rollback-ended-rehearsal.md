# 812. A rollback before any training ended rehearsal for the night

**Showed.** The operator rolled back just after a round had opened. Nobody rehearsed that night, so its last two devices were refused as `too_late`.

**Found by.** A model testing the weights, on `66e4b0a1`.

**Cause.** Rehearsal must not bring back work that was set aside. The rule asked whether a stint of this round was set aside, and a rollback sets even an empty one aside.

**Fix.** It asks whether such a stint has examples.

**Test.** `test_a_rollback_ends_rehearsal_only_if_it_sets_some_of_the_rounds_examples_aside`, in `tests/coordinator/test_false_reasons.py`.

**Cost.** None.
