# 803. A census writes single devices' fingerprints to the ledger

**Showed.** After a census, devices' own noised fingerprints were on the store's disks and in a backup. They are meant to stay in the coordinators' memory.

**Found by.** A model testing privacy.

**Cause.** `propose` offers single fingerprints as centres, beside the groups' means, up to 40 in all. The proposal is a ledger record.

**Open.** No fix was tried.

**Test.** An expected failure in `tests/security/test_open_bugs.py`.
