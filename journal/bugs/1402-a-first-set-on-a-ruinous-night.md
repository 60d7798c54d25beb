# 1402. A first evaluation set on a ruinous night ended devices' evidence

**Showed.** A device voted the version far worse, and then took it: 0 of 40 right.

**Found by.** A model testing the fix of 1240.

**Cause.** Votes against a night that a new set passed were taken for a change of the answers, though the release answered that set as well.

**Fix.** The night must also beat the release on the new set, by more than the tolerance.

**Test.** `test_a_new_evaluation_set_that_the_release_answers_as_well_is_no_change_of_the_answers`.

**Cost.** None. A night that gains on a new set and ruins other work still looks like a change.
