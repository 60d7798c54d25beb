# 804. An example entered a vote and a fingerprint

**Showed.** Ten examples voted for a cluster and were not trained that night. More came the next day, and those that had voted entered a fingerprint too. The reverse happened to a few that were left of a long run.

**Found by.** A model testing privacy.

**Cause.** `Ballots` and `Fingerprints` each kept a list of hashes, and neither read the other's. That of votes had 1,024 entries, not 32,768.

**Fix.** Each reads the other's, and both are as long. A few that are left over then have no vote, and would go to the device's last cluster, which may be another task's. So the device remembers where it placed each example.
After a restore or a rebase a cluster's name may be another task's, so it also remembers when each was founded.

Examples that name their task now send a blank fingerprint. They were never witnesses in a census, so theirs had no use.

**Test.** `tests/device/test_spent_privacy.py`.

**Cost.** One field in `Centres`. `fingerprint.votes` has two more keys, and grows to 600 kB. An older one opens as it is. A run with examples that have voted has a noisier fingerprint.
