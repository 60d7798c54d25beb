# 1141. `evaluation-set --remove` said that devices decide, where they do not vote

**Showed.** Under `privacy.epsilon`, each night then waits for the operator. With `held_back = 0`, each is released unmeasured. The command said neither.

**Found by.** A model reading the verdict's code.

**Cause.** It had one message.

**Fix.** It says which of the three holds.

**Test.** `test_removing_an_evaluation_set_says_what_decides_in_its_place`.

**Cost.** None.
