# 206. A fleet of small devices took up a new task, and its first night was thrown away

**Showed.** 36 devices had 28 lines each of a new task. Its cluster learnt it, was held for forgetting the old task, and 972 acknowledged examples were set aside, with no fault.

**Found by.** A tester of the core.

**Cause.** A device reports its old cluster's examples unless it finds the new prompts unlike them. With one example it cannot look, and the verdict took that for the same prompts.
With two to four it looks, and between the workloads' tasks misses the difference up to a third of the time.

**Fix.** A cluster with no release of its own is held on another's examples, as noise beside them, or by that one's evaluation set, only if the prompts are shown to be the same:
half of the devices could compare them, on enough examples between them, and under a fifth found them new. Otherwise it is `unmeasured`, and the next night builds on it.

**Test.** `tests/coordinator/test_new_clusters.py::test_a_new_task_is_not_held_by_devices_that_cannot_tell_it_from_the_old`.

**Cost.** On such a fleet a new task has no release after its first night. Spoilt work that founds a cluster there is not released either, but is not set aside, and a cluster of shuffled labels is not retired.
