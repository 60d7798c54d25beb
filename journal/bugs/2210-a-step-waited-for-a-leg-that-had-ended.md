# 2210. A step waited for the gradient of a leg that had ended

**Showed.** The fuzzing test timed out. Its part for split servers took over 150 s, where release 0.3.0 takes 33.

**Found by.** The whole suite. No release had it.

**Cause.** A leg that is ended for a false tensor left its step waiting until its patience ran out. That was so before, but one lane has more patience.

**Fix.** A leg's end ends the wait. That part now takes 25 s.

**Test.** `test_a_step_does_not_wait_for_the_gradient_of_a_leg_that_has_ended`.
