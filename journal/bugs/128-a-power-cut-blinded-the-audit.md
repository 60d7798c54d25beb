# 128. A power cut blinded the audit

**Showed.** After power cuts, split servers' logs lacked the legs of 522 updates among 792, and devices' histories had lost lines. The audit called all that "not checked".

**Found by.** A walk through the known faults.

**Cause.** Neither kind of file was ever synced.

**Fix.** A device syncs each line of its history. `fleettune up` syncs its split servers' logs each second, so that no server waits for its disk. The last second of a log can still be lost, and is then "not checked".

**Test.** `tests/ops/launch/test_synced_evidence.py`, which watches the calls. No real power was cut.

**Cost.** Four more syncs for each leg on a device.
