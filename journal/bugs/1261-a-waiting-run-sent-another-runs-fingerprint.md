# 1261. A waiting run was described by another run's fingerprint

**Showed.** In a unit test only. After four other fingerprints, examples that waited for a cluster were described by the last of those. A cluster founded on it would have had another task's centre.

**Found by.** A model reading the census, for bug 1260.

**Cause.** A device keeps four fingerprints. If a waiting run's was not among them, and it had no fresh example, the latest stood in.

**Fix.** It sends a blank one. Such a run is no witness in a census, and gets a side cluster.

**Test.** `test_a_waiting_run_is_not_described_by_another_runs_fingerprint`.

**Cost.** None. A run that was put off while only in doubt can still send another's, for one census.
