# 903. A coordinator that lags has a restarted device teach its stored passes twice

**Showed.** A device was killed in its first leg, and called a coordinator that was 3.7 s behind. It got an ordinary ticket, and 48 to 144 examples entered the replica twice.

**Found by.** A model testing the core.

**Cause.** The coordinator told the device what to replay from its own copy of the ledger. Only under `privacy.epsilon` did the rules check that this was still true.

**Fix.** Every assignment of a device that was told carries the mark that it was told from, and the rules reject it if that has changed. The device then asks again.

**Test.** `test_a_leg_is_rejected_if_its_device_was_told_of_its_stored_passes_from_a_stale_ledger`.

**Cost.** Three numbers in the assignments of devices that have an unfinished leg.
