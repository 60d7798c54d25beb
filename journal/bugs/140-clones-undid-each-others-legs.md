# 140. Clones that ran at once undid each other's legs until they were refused

**Showed.** `test_clones_that_run_at_once_...` failed on a busy machine: each clone's ticket ended the other's leg, eight times, and one was refused
for the night. Every such leg also left its passes in the replica.

**Found by.** The test suite.

**Cause.** A clone whose leg was ended paused for a time that took no account of how long the other's leg would last.

**Fix.** A device says which leg it has lost. While the ledger has a later one of its name that has stored a step in the last 20 s, it is told to wait. The
random pause after void updates is gone.

**Test.** `tests/device/test_clones.py`.

**Cost.** One field of a check-in. A device that loses a leg, and then the reply with its next ticket, waits up to 20 s.
