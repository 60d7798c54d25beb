# 202. One damaged file on one disk erased confirmed blobs from the two sound disks

**Open** in part: for some seconds after a whole file is lost, its node may lead.

**Showed.** One sector of zeros, a flipped bit, or a file cut short or deleted, on one node. Each sound node was then away for a while, as in two runs of
`fleettune restart store`. The released version was on no node. The ledger's stream spread its hole too, and it needed no restart of the damaged node.

**Found by.** A tester of the store.

**Cause.** NATS cuts a file at its first bad record and takes what is missing for deleted. A node that is behind gets the leader's snapshot, and deletes
what that calls deleted. The gate asked only how far a disk had got, so the damaged node was let in and could lead.

**Fix.** A disk with a hole counts as damaged: it is set aside, and its node catches up.

- `store/damage.py` checks each record's hash before every start. NATS syncs a stream's files only at a snapshot, and writes later messages anew from
  the Raft log, so only the snapshot's messages are judged. A power cut may tear all later ones, on all three disks.
- `store/gaps.py` asks the leader whether it holds a message in any gap of this disk, before a start by rule 1 and every 3 s after. A node that leads asks its
  followers, which may only lag, so it merely hands one the lead.
- NATS's own report of a corrupt record marks the disk, and the gate stops the server.
- With two or three damaged disks the gates wait, and say what is wrong with each. Three used to count as one store with no name.

**Not done.** A gap with no tombstone is no sign of damage: NATS removes and compacts files, with their tombstones. Nor can the node's snapshot or index say
what should be there, since its log may since have deleted a blob by name, and the name was in the lost file. Comparing stopped disks would accuse the newest
one, which alone may have applied a deletion. So a lost file is noticed only beside running peers, after two looks. If in those seconds one node catches up
from it, and the other goes down and falls a snapshot behind, the messages are lost. This was reasoned, not reproduced.

A later try to reproduce it lost nothing, four times of four. One node was 30 blobs behind, all three were killed, and the newest lost a file. In the three runs whose logs were read it led, and gave up the lead
16 s after its start. The node that was behind kept its messages, probably since a leader sends the snapshot that it has, which is from before the loss. If so, the leader must also make a new one in those seconds.

Two fixes were weighed and not written. Counting a disk's messages against its snapshot's is exact only while the log has no later deletion or chunk, so it would pass the test below and miss any store that was in use.
Having a starting node wait until the leader has checked itself guards only that one way of catching up, and makes every start depend on one more answer.

**Test.** `tests/store/test_holes.py`, and `test_known_limits.py` for what is open.

**Cost.** Every start reads the whole disk, at about 7 s of one core for each GB and with up to 400 MB of memory; `fleettune restart` waits that much longer. A start
also reads up to one chunk from the leader for each gap, and so does each new gap later. A node that is set aside needs room for a second copy. A node on which NATS finds a corrupt record
stops even while a peer is down, and the store then waits for that peer. The gates' reports have one more field.
A node is also down for longer, and does not start if a peer goes meanwhile. On starved cores its check took 12 s, and a script that stopped the next node after a fixed 12 s had two down.
