# 58. A revoked device is still given a version's first layer

**Showed.** 20 s after its revocation, its ticket to measure still worked. It would have for 15 minutes.

**Found by.** The review of `850ef65`.

**Cause.** Split servers do not read the ledger.

**Fix.** Every ticket says how many keys had been revoked or replaced, and coordinators' heartbeats say how many had been 10 s ago. A split server refuses a ticket that
says fewer, and ends a measurement that began with one. A short ticket would have timed out slow devices that were making progress.

**Test.** `test_no_ticket_outlasts_its_devices_revocation`, in `tests/split/test_idlers.py`.

**Cost.** A new field in both tickets and in a heartbeat. A measurement that is still going on 10 s after any revocation needs a new ticket.

**A hole, mended.** At first such a measurement began again from nothing, so one that took longer than the time between revocations never ended. Nor did
one that outlasted its ticket, or found the server crowded between two versions. A device now keeps the losses that it has, by version and example
(`tests/split/test_interrupted_measuring.py`).
