# 179. A power cut just after a deletion leaves a sound store unable to start

**Mended** by [keeping the log in segments of our own](../log-segments.md). A trim is recorded in every write, so no absence needs explaining. The test is `tests/store/test_power_cut.py`, and `benchmarks.store.power_cuts` makes real cuts. What follows is the first fix, which is gone.

**Showed.** Each node had its own ext4 file system, which was shut down so that unsynced writes were really lost. After 24 blobs, a restart, the deletion of the last 6 and a cut of all three
a second later, every gate said "more than one disk is damaged" and went on waiting. Under load, one cut ended with "the newest log lacks older messages, and no peer has them all", and no blob could be written.
A trim of the ledger's log past its snapshot did the same. With no deletion, or with `kill -9` in place of the cut, the store went on. The promise check only kills, and so missed it.

**Found by.** A tester of [the store's fix for damaged files](202-one-damaged-file-erased-the-sound-copies.md).

**Cause.** NATS 2.15 syncs a replicated stream's messages only at a snapshot, even under `sync_interval: always`. When a later deletion empties the file that has the snapshot's last message, NATS removes
that file, and writes a tombstone to a new one to remember where the stream ends. The removal survives the cut, and the new file comes back empty. So every disk ends before its snapshot
(`Holding.last < Holding.needed`), and each node waits to fetch from a peer messages that were deleted. That is older than the check for damage. The check adds a false alarm: if `index.db` is valid, it takes the disk for cut short.

**Fix.** The gate writes the tombstone anew, where two disks agree that it is due.

- `store/shortening.py` calls a disk *shortened* if its files end before its snapshot, its newest file holds no message, and its Raft log, after the snapshot, deletes a blob or trims all that
  the snapshot has. Its index is dropped, so the node is merely behind and no longer "damaged". If a peer can lead or supply the messages, that is all.
- Otherwise `_missing_end` in `gate_rules.py` needs two shortened disks, and [a third whose log reaches their snapshots](247-two-fetching-disks-passed-for-shortened.md). What both lack was then deleted. The one with the earliest snapshot first copies
  whatever more the other has, and then appends the tombstone. Its own log has all that came later, and the others catch up from it.
- Beside a third that is empty or far behind, the two must each have been whole. `store/wholeness.py` marks a disk once it has seen all of the snapshot's messages on it, and has synced them.
  The mark names the snapshot, so one that a leader sends later has none until it is fetched, and it is dropped if the running node is seen to lack any.

With real cuts the store now starts by itself, every kept blob is on all three nodes, no deleted one is back, and a scrub is clean: after a deletion, of the newest blobs or of all; after a trim;
with three different snapshots; with one or two nodes cut; and with a second cut just after the start.
With the newest file removed from all three disks and no deletion, it still waits, and no message file changes. Those trials also found [zeros that were taken for damage](250-zeros-after-a-power-cut-were-taken-for-damage.md).

**Not done.**

- One shortened disk looks like one that lost its newest file beside a deletion, or like a fetching node's after a cut. A tombstone there would erase messages that an absent disk still has.
- A mark comes up to 3 s after its snapshot, since NATS does not tell the gate of one. Under heavy writing a snapshot is seldom that old, so there the store still waits beside an empty or old third.
  A tester of the marks met that with three sound disks: under load one node lost power, and the other two about 15 s later. Their messages ended at 2696, their snapshots needed 2697 and 2698, neither had a current mark, and the third was at 2514.
  The gates start NATS before they find that none can lead, so the disks do not stay quite as the cut left them.
- NATS removes the empty file when it starts, so a disk shows nothing after that. So vouching for two shortened disks, when the third machine has not survived the cut, does not bring the store back. If the node that wrote the tombstone is lost before another has caught up, the store waits. That was seen once, with a forced fault.
- A file that was emptied only because its last chunks were sent again leaves no deletion in the log, and the store waits. This was reasoned, not reproduced. Any write would have to count as evidence, and lost files would then pass.
- The deletion need not be of the missing blobs, whose names were in the file. If the same newest file is really lost from two disks beside a deletion and a cut, and the third cannot supply it, the store goes on without it. A scrub then names what the ledger needs.
- NATS 2.14 syncs each write. It was not tried: the gate's rules for damage rest on 2.15's writing later messages anew.

Where the store waits, and you know that no disk has lost a file, the repair can be made by hand. With all three nodes stopped, and their folders copied first, take the disk that was not catching up and
reaches furthest. Add an empty `.blk` with the next number if its newest holds messages, and call `shortening.mark_end` with its holding from `positions.read_holdings`.
**That declares deleted whatever the disk lacks up to its snapshot, and NATS spreads it to the peers.** Restoring a backup into empty nodes works too, and loses what came after the backup.

**Test.** `tests/store/test_power_cut.py`, which kills the nodes and empties the unsynced file, and `test_known_limits.py` for what is open.

**Cost.** The gates' reports have two more fields. A running gate reads its newest files' headers every 3 s, and after each snapshot syncs the files that have changed. A disk that ends before its snapshot has its Raft log read once more at a start. The gate now reads the form in which NATS logs a purge, and writes one of its records.
