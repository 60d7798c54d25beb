# 202. One damaged file on one disk erased confirmed blobs from the two sound disks

**Mended** by [keeping the log in segments of our own](../log-segments.md), and blobs as files. A lost file is a hole, which is filled from a peer and never passed on. The test is `tests/store/test_damage.py`. What follows is the first fix, which is gone.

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

**A file lost while all three were stopped** was at first noticed only beside running peers, and its node led for 16 s. Four tries to lose messages by that lost none, probably since a leader sends the snapshot that it has, from before the loss.

A gap alone is no sign: NATS removes files with their tombstones. The snapshot says which messages should be there, but the log may since have deleted a blob by name, and the name was in the lost file.
So `store/absences.py` takes the names from the peers, before any of the three starts. A message that the snapshot has, the files lack, and the log neither deletes nor writes again, is lost, and the disk is damaged.
Only a node with the newest log is judged so. It is the one that will lead, and any other may have fetched from a leader that had applied a deletion which its own log lacks.

The first reader of a snapshot's deletions went on into its checksum. A byte there passed for a run in 3% of snapshots, the count did not add up, and the disk was not judged, so its node led with a lost file.
A tester of the fix found that, and the reader now stops before the checksum.

**Not done.** A running node is still caught only after two looks, and so is the pair's follower, which may lead if its leader fails in those seconds. So is a file whose messages no peer has in its files yet.
If meanwhile one node catches up from it, and the other goes down and falls a snapshot behind, the messages are lost. This was reasoned, not reproduced.
No gate can close that: a file may go between any look and NATS's next read, NATS then records the loss as a deletion, and a node that was only cut off catches up without passing its gate.

Two other fixes were weighed and not written. Counting a disk's messages against its snapshot's is exact only while the log has no later deletion or chunk, so it would miss any store that was in use.
A note of which files a disk had is out of date whenever NATS has just removed one.

**Test.** `tests/store/test_holes.py`, `test_absences.py`, and `test_known_limits.py` for what is open.

**Cost.** Every start reads the whole disk, at about 7 s of one core for each GB and with up to 400 MB of memory; `fleettune restart` waits that much longer. A start
also reads up to one chunk from the leader for each gap, and so does each new gap later. A node that is set aside needs room for a second copy. A node on which NATS finds a corrupt record
stops even while a peer is down, and the store then waits for that peer. The gates' reports have two more fields, and a gate answers one more question.
A start reads the records' headers once more, and if NATS has removed a file since its snapshot, a start of all three waits while the peers list their names.
A node is also down for longer, and does not start if a peer goes meanwhile. On starved cores its check took 12 s, and a script that stopped the next node after a fixed 12 s had two down.
