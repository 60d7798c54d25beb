# 166. A flipped bit in one Raft log lost acknowledged entries

**Showed.** Nodes 0 and 1 acknowledged entries while node 2 was cut off and node 1 was fetching blobs. After a power cut one bit of node 0's Raft log had flipped.
The gate started nodes 0 and 2, and 46 of 1,301 acknowledged entries were on no node.

**Found by.** A tester of the store.

**Cause.** The gate took a log's position from its last record and checked no hash, while NATS cuts the log at its first bad record. So the pair's only
copy of the newest entries was one that NATS then threw away.

**Fix.** A position is that of the last entry before any bad record, so such a disk counts as old. A log with a gap after its snapshot, or one that ends before
its index says, makes the disk [damaged](202-one-damaged-file-erased-the-sound-copies.md).

**Test.** `tests/store/test_holes.py`: `test_a_flipped_bit_in_a_raft_log_loses_no_entry` and `test_a_raft_log_that_has_lost_a_file_is_damaged`.

**Cost.** About a second at each start.
