# 88. A replaced store node ran beside its successor

**Showed.** A node was paused, and a restore was made with another in its place. On waking it set its data aside and joined the new store, where NATS kept the routes of two servers with one name. Writes stalled for 4 s. None was lost in that run, but one that only the leader and the stray had synced would be on one of the three real disks.

**Cause.** A gate asked only where its peers stand, and never whether it is the node that they know.

**Fix.** It asks them whom they reach at its address, before it starts and every second while it runs.

**Test.** `tests/store/test_identity.py`.

**Cost.** Four more TLS handshakes a second for each node, and one more question in the gates' protocol.

**Open.** A stray that wakes in a store which was not restored still runs for a second or two, until it has asked and its server has stopped. Its peers would have to refuse it, and NATS knows it by the same name as its successor. No fix was tried. `test_the_peers_of_a_replaced_node_do_not_hear_it_when_it_wakes`, in `test_known_limits.py`, is expected to fail.
