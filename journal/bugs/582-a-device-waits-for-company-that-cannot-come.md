# 582. A device waited five minutes for company that could not come

**Showed.** A fleet of nine saved nothing for 300 s, with no fault. A cluster's last device waited 285 s for company. Three more waited for its second task's examples, to found their cluster.

**Found by.** The promise check, seed 1105, as a breach of F2 and F3.

**Cause.** A cycle. Strays counted as members of any cluster that they might come to, and were awaited. They waited in turn for founders, for as long as any other device was unfinished.

**Fix.** Waits have [one order](../order-of-waits.md), with founders last. A stray's report says when it waits for founders. It is then a member only of the clusters that it has trained, nobody waits for it, and it rehearses meanwhile.

**Test.** `test_a_clusters_last_device_is_not_held_up_by_strays_that_wait_for_it` on real servers, and `tests/coordinator/test_waits.py` for the property. Seed 1215, which had shown it too, did not in one run before the fix.

**Cost.** A field of `BacklogReport` and one of `CheckInReply`. Each such stray costs one more record, and one for each cluster that is founded while it waits. One that has trained tonight makes two calls where it made one.
