# 919. After a rollback was undone, examples with outdated answers voted again

**Showed.** The operator released a change of the answers, rolled back past it, and then forward. The next version got 40 of 40 right, and its verdict gave a loss of 1.06.

**Found by.** A model testing devices.

**Cause.** Only the target's review was revived. The one that recorded the change stayed `withdrawn`, so earlier nights counted.

**Fix.** The target's review records any change that is behind its weights.

**Test.** `test_undoing_a_rollback_brings_the_change_of_answers_back` in `tests/gate/test_operator.py`.

**Cost.** None.
