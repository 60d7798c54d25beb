# 804. An example enters a vote and a fingerprint

**Showed.** Ten examples voted for a cluster and were not trained that night. More came the next day, and those that had voted entered a fingerprint too. An example is meant to enter only one of the two.

**Found by.** A model testing privacy.

**Cause.** `Ballots` and `Fingerprints` each keep their own list of hashes. Neither reads the other's.

**Open.** No fix was tried.

**Test.** An expected failure in `tests/security/test_open_bugs.py`.
