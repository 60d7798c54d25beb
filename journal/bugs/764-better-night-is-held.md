# 764. A night that is better in every figure shown is held

**Showed.** A night had a lower loss on the evaluation set and a higher accuracy. It was not released, and its verdict showed no figure that was worse.

**Found by.** A model running a pilot.

**Cause.** The verdict shows the mean loss per token, but is decided by the mean of log(1 + loss) of whole answers. A large gain on a few examples and a small loss on many lower the first and raise the second.

**Fix.** With an evaluation set, a night is stopped for its loss only if the loss that is shown has risen. That rise is put on the old scale by taking log(1 + loss) of the mean, for an answer of the set's mean length, as the slip from the best release already was. No tolerance moved. The former figure must show the rise too (1063), and is then given beside it. A verdict that does not release now names the figure, and an unclear one gives the best release's.

Devices' votes had the same fault. There the rule stays, and the verdict shows the mean vote and what was allowed. A plain mean of a few dozen examples would follow one wrong label, or one liar.

**Test.** `test_a_night_that_is_better_in_every_figure_shown_is_released`, `test_the_figures_that_are_shown_decide_however_loss_is_spread_over_examples_and_their_lengths`, `test_a_night_that_is_not_released_is_told_by_which_figure` and `test_the_verdict_shows_the_vote_that_decided_it`.

**Cost.** A large gain on a few of a set's examples can now outweigh a small loss on many, as it does in the loss that is shown.
