# 1076. A few familiar examples trained in the wrong task

**Found by.** A model testing the fix of bug 804, which caused it.

**Showed.** After an upgrade or `retire --into`, twelve canned damage notes were trained in `chat`, which was their device's last cluster.

**Cause.** Their texts had been in a fingerprint, so they had no vote. Their earlier cluster was unknown or retired, and a coordinator gives examples with no choice the last one.

**Fix.** They follow their cluster's heir. Failing that, four or more wait as `too_few_examples`, unless there is only one cluster.

**Test.** `test_a_few_examples_with_no_vote_follow_their_cluster_or_wait_and_never_join_the_last_one`.

**Cost.** Two fields in the protocol. Such examples wait until the device has 16.
