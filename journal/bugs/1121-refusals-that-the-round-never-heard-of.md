# 1121. Refusals that the round never heard of, and waits with no reason

**Showed.** A device that was refused as `older_version` held the round for its window. So would one that was too small to rehearse while it waited for company. Most replies of "call again" gave no reason.

**Found by.** A model reading the check-in.

**Cause.** Both refusals ended the device's night, and neither was written to the ledger.

**Fix.** The first is recorded. The second now ends only the rehearsal. Every "call again" of a check-in is made by one function that needs a reason, and the device logs each reason once in a wait. A malformed check-in is still not recorded, since nothing in it can be trusted.

**Test.** `test_a_round_does_not_wait_for_a_device_that_is_refused_as_ahead_of_the_ledger`, `test_a_device_that_is_too_small_to_rehearse_is_not_refused_for_the_night`, and `tests/coordinator/test_waits.py`.

**Cost.** More `waiting` lines in a device's log and history.
