# 1027. `Trainer(replace=...)` did not reach `fetch` before the first `train`

**Found by.** A model testing the fixes to devices.

**Showed.** An application made its trainer with a new rule, and then fetched. Held-back examples with real phone numbers went through a split server.

**Cause.** The fix of bug 967 applied the rules when a `Device` is made, which a trainer does only to train.

**Fix.** The trainer applies them as it claims its folder.

**Test.** `test_a_trainer_with_a_new_rule_erases_what_was_held_back_before_it_trains`.

**Cost.** None beyond 801's.
