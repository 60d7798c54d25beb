# 1445. Two tasks of free text with the same lengths and words share a cluster

**Found by.** A model measuring like tasks. It was a known issue without a number.

**Showed.** Simulated fleets of any size put both in one cluster. A deployment upgraded from 0.1.0 keeps its weaker fingerprints until its model changes, so there `workload`'s damage and route also share one on SmolLM2, with losses 0.12 and 0.03 higher.

**Cause.** Their fingerprints are hardly further apart than one task's depots, and a fingerprint is all that a coordinator has.

**Fix.** None. Every tighter distance cut single tasks in two ([the trials](../like-tasks.md)). Declared, they are parted by loss.

**Test.** `test_two_tasks_of_free_text_with_the_same_lengths_and_mostly_the_same_words_get_two_clusters` is expected to fail.

**Since 0.4.0.** `status` asks about each cluster that has no name. The expected failure became `test_status_asks_whether_two_tasks_of_free_text_with_the_same_lengths_and_words_share_a_cluster`.
