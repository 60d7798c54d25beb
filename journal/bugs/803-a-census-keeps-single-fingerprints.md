# 803. A census wrote single devices' fingerprints to the ledger

**Showed.** After a census, devices' own noised fingerprints were on the store's disks and in a backup. They are meant to stay in the coordinators' memory.

**Found by.** A model testing privacy.

**Cause.** A census proposes up to 40 single fingerprints as centres, and the proposal was a ledger record. A cluster's own centres are often made of one device too.

**Fix.** The ledger has only stand-ins (`coordinator/clusters/stored_centres.py`): a proposed centre's hash, and a cluster's centre with as much noise again. The coordinators keep the centres in memory, and tell one another.
[Other ways](../stored-centres.md) mixed tasks.

**Test.** `tests/security/test_stored_centres.py`.

**Cost.** A census begins again if its leader dies before another has heard its centres. Once all coordinators have restarted, devices choose by the noisier centres.

**Left.** A stored centre that was made of one device still says something of it, with μ = 0.35 in place of 0.5. Devices that call during a census are still shown the proposed fingerprints, and any device a cluster's centres. Ledgers and backups of earlier releases keep theirs.

`test_a_census_shows_no_device_anothers_fingerprint` is expected to fail.

**Since 0.4.0.** A small fleet takes no census by default, which the former expected failure now asserts. In a large one, [means of several devices lost small tasks](../checked-census.md#what-lost), so the threat model says what a census shows.
