# 814. A device that lost a ticket was taken for its own clone

**Showed.** A device lost a leg, and then the reply with its next ticket. It got no other for a minute, and no reason.

**Found by.** A model reviewing `66e4b0a1`. Another reproduced it.

**Cause.** Any leg later than the one that a device had lost stood for a clone's ([bug 140](140-clones-undid-each-others-legs.md)).

**Fix.** An assignment records the leg that its caller had lost. Only one machine can have lost that, so a caller that names it again is the same one. A rehearsal holds up nobody, since it has no update to lose.

Asking whether the ledger knows of another state folder would miss a clone that was made in mid-round, which has its original's nonce.

**Test.** `test_a_device_waits_for_a_clones_leg_and_not_for_its_own_whose_ticket_was_lost`, in `tests/coordinator/test_false_reasons.py`.

**Cost.** One field in `Assignment`.
