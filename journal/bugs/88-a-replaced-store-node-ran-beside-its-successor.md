# 88. A replaced store node ran beside its successor

**Showed.** A node was paused, and a restore was made with another in its place. On waking it set its data aside and joined the new store, where NATS kept the routes of two servers with one name. Writes stalled for 4 s. None was lost in that run, but one that only the leader and the stray had synced would be on one of the three real disks.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A gate asked only where its peers stand, and never whether it is the node that they know.

**Fix.** It asks them whom they reach at its address, before it starts and every second while it runs.

That left a second or two for one that wakes with its server running, since NATS knows it by its successor's name and certificate. So each gate now makes a key for the routes and
reports its certificate. A server is pinned to those that its gate last read at its peers' addresses, and reloads when one changes (`store/routes.py`). A stray whose gate never woke was not heard in 45 s of dialling.

**Test.** `tests/store/test_identity.py` and `test_routes.py`. Under load, 607 reloads amid quick restarts, killed and paused gates and cuts between gates lost none of 38,191 entries.

**Cost.** Four more TLS handshakes a second for each node, and one more question and one more field in the gates' protocol. A server reloads its settings when a peer restarts.
A node gets no route to a peer that has restarted until its gate can dial that peer's.
