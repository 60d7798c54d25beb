# 258. A tail was put down to the night before it

**Showed.** Nobody measured round 1. One device spoilt round 2, which was cut off whole, and round 1's weights were released. `status` said that the examples were set aside "since the tail of round 1 did harm",
so an operator would have looked for them in the wrong night. And the release's model card said that it was last trained in round 2.

**Found by.** A tester of the fixes for a night's tail. The model card was found by the author of this fix.

**Cause.** The words named the round of the version that the cut goes back to. That is the tail's own, unless the tail began at an opening. The card named the round of the verdict.

**Fix.** Such a tail is named after the first round in which it moved the weights, and the card after the round that the cut went back to.

**Test.** `tests/coordinator/test_tails.py::test_a_tail_that_follows_an_unmeasured_night_is_not_called_that_nights`.

**Cost.** None.
