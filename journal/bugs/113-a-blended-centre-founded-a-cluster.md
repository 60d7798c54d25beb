# 113. A centre that blended two tasks founded a cluster

**Showed.** A first night ended with a fourth cluster in which nobody trained. Given such a centre, a simulated fleet also trained an eighth of its examples in another task's cluster.

**Found by.** An attack on the first fixes.

**Cause.** The first two callers of two new tasks are too few to be cut apart, so their mean is proposed. By the time that devices had spoken for it, more
fingerprints had come, which could have parted it. But centres were judged before any more were proposed.

**Fix.** A founding is put off if more centres can be proposed first, though only once, so that devices which keep changing their fingerprints cannot
stop it. A proposed centre that has lost all of its devices is dropped.

**Test.** `test_a_centre_that_blends_two_tasks_founds_no_empty_cluster`.

**Cost.** While a fleet is calling, a founding can come a second or two later. If no more devices have called, a blend is still founded.
