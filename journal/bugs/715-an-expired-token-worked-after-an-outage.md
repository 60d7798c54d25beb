# 715. An expired token worked after an outage

**Showed.** A token for 40 s let a device in at the age of 103 s, after the servers had been down in a round, and at 339 s after they had been down between rounds.

**Found by.** A model testing under faults, on `66e4b0a1`.

**Cause.** A token aged by the ledger's clock. That stands still during an outage in a round, and spares a young token any long gap, which may be a leap of the store's clock.

**Fix.** `enroll` also records the date on which the token ends, and the coordinator holds that to its own wall clock. The rules read no clock, and stay pure.

A date alone would let one fast clock refuse every new token. So a coordinator that has run since before the token was made, and has neither slept nor seen its clock leap, goes by the age that it has measured. One that has started since cannot tell an outage from a wrong clock, and lets nobody in. If the device's clock disagrees, it is told to try again, and so reaches another coordinator. The device's clock never admits it.

**Test.** `tests/coordinator/test_token_dates.py`.

**Cost.** One field in `Invite` and one in `JoinRequest`. After an outage, a coordinator whose clock is slow honours a token for that much longer.
