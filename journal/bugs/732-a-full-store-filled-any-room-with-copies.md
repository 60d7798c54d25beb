# 732. A full store filled any room that it was given with copies of one version

**Showed.** The operator raised the quota, or freed the disks, one machine after another. The first node with room took 46 copies of the refused version, and the night stayed stopped.

**Found by.** A model testing the store.

**Cause.** Each put on the nodes named a new copy, and an owner repeats its three puts every 0.2 s until all succeed. A copy stayed whether or not its put was confirmed, and repair spread it.

**Fix.** A put first asks the nodes for the blob's copies, and writes under the name of one that is not deleted. The client also remembers the copies of its own failed puts,
since for up to 2 s only one node may know of them. A node that holds that copy hashes it and confirms, so it needs no room. This covers every caller: an owner, a device's retry at another aggregator, and a restore that is run again.

Three other ways were weighed, and not built:

- *A failed put deletes its copy.* That rewrites a version five times a second, and its 15 deletions a second would push all others out of a node's memory in five hours. A put that succeeded beside one that failed would still be doubled.
- *One ID for each key.* A blob could then never be put again after its deletion.
- *Hard links.* They bound the bytes, but not the names.

**Tests.** In `tests/store/test_blob_replicas.py`, `test_a_put_that_is_repeated_leaves_one_copy_and_needs_room_for_no_more`. `test_a_refused_put_that_is_repeated_outlives_a_deletion_in_between` guards the fix's own risk.

**Cost.** One more round trip for each put on the nodes. A deletion that failed after it had reached one node may now remove a later put of the same key, as it always could in a folder or a bucket.
Two clients that first put one blob at the same moment still leave two copies. No format changes.
