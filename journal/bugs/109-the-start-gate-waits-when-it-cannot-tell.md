# 109. The start gate waits when it cannot tell

**A limit**: no store node restarts while a peer is down, which "No fix" below shows to be the price of surviving an old disk. The test is `test_a_node_cannot_restart_while_a_peer_is_down_since_its_disk_may_be_an_old_copy`. The second case, and the replay that mended it, went with [NATS's files](../log-segments.md).

**Showed.** That, and the store stayed down if the leader's disk was lost while one node was fetching messages that the third did not yet know to be committed.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** In the second case the messages are only in the third node's Raft log. That node cannot win an election, since its log is the older, and the fetching one never stands.

**Fix.** A snapshot is of committed entries, so a log that reaches its position holds them all. The fetching node's gate copies that log, cuts the copy at the
snapshot, and has two private servers apply it (`store/replay.py`). It keeps only the message files, so no real node's log, term or vote is touched. With the state forced on real nodes, the store
was still down after 45 s without this. With it, it starts by itself and every node has every write. If no log reaches the snapshot, the messages are on no disk, and the gate still waits.

At first a log counted as reaching the snapshot if its last term was later, and was cut by index alone. A deposed leader's log can have another entry there, which
would have been applied as committed. Now the entry must have the snapshot's term too. And what a killed replay leaves, which can fill the disk, is deleted at the next start.

**No fix.** For the first case. Node A restarts, B runs, and C is down. Either A's disk is sound, or it is an old copy, and A and C acknowledged a write that B never
got. The disks and messages that A and B can see are the same in both, so any rule that starts A in the first loses that write in the second. Only a witness outside the three disks can
tell them apart, which `fleettune vouch` is. Having every write wait for all three nodes would do too, but then no node could be down at all.
This holds for a node that dies without warning. One that stops in good order could leave a word with B and on its own disk, and show it on its return. That would shorten the wait after a planned stop only, and has not been built.

**Test.** `tests/store/test_replay.py`, and `test_known_limits.py` for what is open. Eight replays of both streams under load, one of them killed half-way, lost none of 11,971 entries and brought back no deleted blob. One of 550 MB, after a real fetch was cut off, took 21 s.

**Cost.** A replay needs room for the stream twice, for a while. With a peer down, a node that stops stays down until the operator acts.
