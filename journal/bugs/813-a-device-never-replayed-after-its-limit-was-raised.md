# 813. A device never replayed after its own limit was raised

**Showed.** A device was killed in a leg, and came back short of memory or at its byte cap. With that limit raised, it called all night and got no ticket.

**Found by.** A model testing the core, on `66e4b0a1`.

**Cause.** Only a new `BacklogReport` clears such a refusal, and a check-in with passes to replay was queued before one was written. The ledger then rejected each assignment.

**Fix.** That check-in writes the report too.

**Test.** `test_a_device_that_died_in_mid_leg_replays_once_its_own_limit_is_raised`, in `tests/coordinator/test_false_reasons.py`.

**Cost.** One record.
