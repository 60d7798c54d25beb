# 583. One lost call held a round open

**Showed.** A round stayed open with nobody at work, until the operator closed it. It waited for a device that had stopped at its byte cap.

**Found by.** The promise check, seed 1109, as a breach of F4 and F13.

**Cause.** The device said that it had stopped only once, to a coordinator that it could not reach.

**Fix.** It tries each coordinator. If it reaches none at that moment, the round still waits for its window.

**Test.** `test_word_of_a_spent_byte_cap_goes_to_the_next_coordinator_if_one_is_cut_off`.
