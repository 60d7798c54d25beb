# 11. A disk from before a restore overwrote the store

**Showed.** One node came back with a disk made before the last restore. It replaced the log and the blobs on both sound nodes: releases went back, a revoked device returned, and `scrub` was clean.

**Cause.** The gate compared Raft positions of two unrelated histories, and NATS joined them because they had one name. The older store had held more elections, so it won.

**Fix.** A group takes an identity when it begins with empty disks (`store/identity.py`). It is on each disk and in NATS's name for the group. One disk of an earlier store counts as empty and its data is kept aside; at any other mixture the gates wait and say why.

Which store is the earlier goes by the clocks at each first boot. At first the fastest of the three dated it, so one wrong clock made a store the latest for years; now the middle one does.

**Open.** With two wrong clocks and two old disks, the restored disk is the one that is set aside. Without clocks, two old disks and a new one look like two new and an old one, and refusing both would let one bad disk keep the store down.

**Test.** `tests/store/test_identity.py`; `test_known_limits.py` for what is open.

**Cost.** A node's `data/` has one more file. The data that is set aside takes room until the operator deletes it. One disk of a *later* store than its peers' stops a start of all three.
