# 1921. `leave-out --same-task` trained a twin's old answers from nights on which the task had no work

**Found by.** A model testing the latest fixes of the operator's commands.

**Showed.** The release gave 11 of 20 old answers.

**Cause.** The first fix of [1846](1846-leave-out-trained-the-heirs-old-answers.md) ended a twin's old answers with the changed cluster's previous version.

**Fix.** They end with the opening of the round in which the answers changed.

**Test.** `test_a_twins_old_answers_end_with_their_night_though_it_trained_after_the_task`.

**Cost.** None.
