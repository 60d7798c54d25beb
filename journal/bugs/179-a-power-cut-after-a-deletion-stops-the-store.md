# 179. A power cut just after a deletion leaves a sound store unable to start

**Open.** It breaks the runbook's promise that after a power cut the nodes need only be started ([F9](../../docs/promises.md)).

**Showed.** Each node had its own ext4 file system, which was shut down so that unsynced writes were really lost. After 24 blobs, a restart, the deletion of the last 6 and a cut of all three
a second later, every gate said "more than one disk is damaged" and went on waiting. Under load, one cut ended with "the newest log lacks older messages, and no peer has them all", and no blob could be written.
With no deletion, or with `kill -9` in place of the cut, the store went on. The promise check only kills, and so missed it.

**Found by.** A tester of [the store's fix for damaged files](202-one-damaged-file-erased-the-sound-copies.md).

**Cause.** NATS 2.15 syncs a replicated stream's messages only at a snapshot, even under `sync_interval: always`. When a later deletion empties the file that has the snapshot's last message, NATS removes
that file, and writes a tombstone to a new one to remember where the stream ends. The removal survives the cut, and the new file comes back empty. So every disk ends before its snapshot
(`Holding.last < Holding.needed`), and each node waits to fetch from a peer messages that were deleted. That is older than the check for damage. The check adds a false alarm: if `index.db` is valid, it takes the disk for cut short.

**Fix.** None. It was found too late to change the gate safely. No setting of NATS brings the sync back; an older release was not tried.

A repair by hand worked, after a real cut and in the test's case: the store started, the kept blobs were read, and a scrub was clean. With all three nodes stopped, and their folders copied first, append the lost
tombstone to the newest `.blk` of the stream on each disk whose holding is not whole. With the names of `store/blocks.py`, and `needed` from `read_holdings`:

```python
head = _HEADER.pack(30, DELETED | needed, time.time_ns(), 0)
tombstone = head + hashes([_key(f"{stream}-{path.stem}")], [head[4:20]])[0]
```

**It is safe only if none of the three disks holds a message after `last` and up to `needed`, and each file ends on a whole record.** Otherwise it makes a hole, which NATS spreads to the peers. It declares those
messages deleted, so a gate that did this should also see the deletion in the Raft log after the snapshot. Restoring a backup into empty nodes works too, and loses what came after the backup.

**Test.** `tests/store/test_power_cut.py`: `test_the_store_starts_after_a_power_cut_just_after_its_newest_blobs_were_deleted`, expected to fail. It kills the nodes and empties the unsynced file, and passes if the file is left alone.

**Cost.** None.
