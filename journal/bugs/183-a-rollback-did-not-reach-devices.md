# 183. A rollback was confirmed, and devices kept the withdrawn adapter

**Showed.** After a rollback in mid-round, devices that went on to train another task kept the withdrawn version until its cluster's next released night, and `fetch` gave it as current.
After a rollback of a retired cluster, its devices kept the withdrawn one as their `adapter`.

**Found by.** A tester of the operator's tools, and one of the core.

**Cause.** A device may fetch nothing older than what it has trained on, and only a night with a verdict gave a release a new number. A retired cluster's release was not announced at all.

**Fix.** Until its next verdict, a cluster that was rolled back has its release numbered anew at each close that has left it behind, and at that verdict if it is `unmeasured`. Its release is announced even if it has ended.

**Test.** The first three of `tests/coordinator/test_rollback_reaches_devices.py`.

**Cost.** Such a release can have several numbers. Devices that have its weights do not fetch them again.
