# 583. One lost call held a round open

**Showed.** A round stayed open with nobody at work, until the operator closed it. It waited for a device that had stopped at its byte cap.

**Found by.** The promise check, seed 1109, as a breach of F4 and F13.

**Cause.** The device said that it had stopped only once, and after a first fix once to each coordinator. A coordinator also acknowledged a stop that its rate limit had kept out of the ledger.

**Fix.** A coordinator acknowledges only a stop that it has recorded, and the device says it until then.

**Test.** `test_word_of_a_spent_byte_cap_is_repeated_until_a_coordinator_has_recorded_it` and `test_a_stop_at_the_byte_cap_is_acknowledged_only_once_the_ledger_has_it`.

**Cost.** At the cap, `train` returns only once a coordinator has answered, or at `stop()`. Its tries are paced like any that spend the cap's reserve.
