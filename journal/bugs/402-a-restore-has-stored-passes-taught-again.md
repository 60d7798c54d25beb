# 402. A restore has stored passes taught again

**Showed.** A backup was taken in mid-leg, and restored after those legs were acknowledged. Four of ten devices taught 248 examples that the restored replicas had already (seeds 614 and 218, row U17). Each was acknowledged once.

**Found by.** [The promise check](../promise-check.md#the-rows-that-had-no-night).

**Cause.** By reading: a device forgets a leg's rows once it is past them, so it cannot replay them.

**Fix.** It keeps its last 32 legs' rows, finished or not.

**Test.** `test_a_leg_whose_acknowledgement_a_restore_undid_is_replayed`, and the night `restore` of `make promises`.
