# 11. A disk from before a restore overwrote the store

**Showed.** One node came back with a disk made before the last restore. It replaced the log and the blobs on both sound nodes: releases went back, a revoked device returned, and `scrub` was clean.

**Found by.** The review of `850ef65`.

**Cause.** The gate compared Raft positions of two unrelated histories, and NATS joined them because they had one name. The older store had held more elections, so it won.

**Fix.** A group takes an identity when it begins with empty disks (`store/identity.py`). It is on each disk and in NATS's name for the group. One disk of an earlier store counts as empty and its data is kept aside; at any other mixture the gates wait and say why.

Which store is the earlier went by clocks at first: the fastest of the three, and then the middle one. With two wrong clocks and two old
disks, the restored disk was the one that was set aside. Now a restore lists the stores that it replaces, in the settings of each group's
stream of blobs, which NATS keeps on every disk. A backup carries the list on, and the operator's machine adds the stores of earlier restores.
A disk gives way only to a store that names its own, or to two peers that run already and that it does not name.

**Test.** `tests/store/test_identity.py`.

**Cost.** A node's `data/` has one more file, a manifest has `history`, and there is `authority/restored-stores.txt`. The data that is set aside takes room until the
operator deletes it. One disk of a later store than its peers' stops a start of all three, and so does one of a store that was emptied with no restore.
