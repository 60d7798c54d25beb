# 2101. Wrong labels on a task that was hardly learnt were released

**How it showed.** In one of 192 ruined nights (seed 372), swapped answers took accuracy from 21.5% to 10.3%, and the night was released.

**Cause.** Votes were losses alone. Such a version loses its few good answers and gains on its many bad ones, so the mean loss fell by 1%, and four devices' 112 examples did not show the typical answer's rise of 7%.

**Fix.** The verdict also counts right answers, from the same losses, and a night that loses some waits. [The options and their numbers](../right-answers.md).

**Tests.** `test_swapped_answers_on_a_task_that_is_hardly_learnt_are_not_released` in `tests/gate/test_recorded_nights.py`, and `test_a_night_that_loses_right_answers_waits_though_its_vote_and_mean_loss_are_better` in `tests/gate/test_verdicts.py`.

**Cost.** Three small devices release 2 or 3 fewer sound nights in 100 on a hard task. They also still release 3 to 7 in 100 of such ruined nights, where it was about 30.
