# 764. A night that is better in every figure shown is held

**Showed.** A night had a lower loss on the evaluation set and a higher accuracy. It was not released, and its verdict showed no figure that was worse.

**Found by.** A model running a pilot.

**Cause.** The verdict shows the mean loss per token, but is decided by the mean of log(1 + loss) of whole answers. A large gain on a few examples and a small loss on many lower the first and raise the second.

**Fix.** With an evaluation set, the loss that is shown decides. Its rise is put on the old scale by taking log(1 + loss) of the mean, for an answer of the set's mean length, as the slip from the best release already was. No tolerance moved. The fault also ran the other way: a night whose shown loss had risen by more than the tolerance could be released. A verdict that does not release now names the figure, and an unclear one gives the best release's.

Devices' votes had the same fault. There the rule stays, and the verdict shows the mean vote and what was allowed. A plain mean of a few dozen examples would follow one wrong label, or one liar.

**Test.** `test_a_night_that_is_better_in_every_figure_shown_is_released`, `test_the_loss_that_is_shown_decides_however_it_is_spread_over_examples_and_their_lengths`, `test_a_night_that_is_not_released_is_told_by_which_figure` and `test_the_verdict_shows_the_vote_that_decided_it`.

**Cost.** A wrong label in an evaluation set weighs more than it did, since its large loss is no longer damped. How many more sound nights that leaves unreleased was not measured.
