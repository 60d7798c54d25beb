# 1158. Two disks could lose their last two seconds in silence

**Found by** a model reviewing the log's files.

**How it showed.** Damage to a disk's newest frames looked like a torn write, if the node stopped within 2 s of them. With that on both disks that had an entry, the store started without it.

**Cause.** The copy of the marks, which shows how long the log was, was written every 2 s.

**Fix.** It is written after each synced write and before that is confirmed, and still synced every 2 s. So such damage is a hole, and the store says that more than one disk is bad.

Two cases remain, both beyond one bad disk at a time. A power cut may lose the unsynced copy on both disks, and damage then hit the same frames on both. Closing that takes a second sync for each write. And two disks that are put back whole, beside a third that lagged, hold byte for byte what the store once held, so no rule could tell them from a store that stopped then. The same goes for a false `vouch`. Only a witness can: a snapshot, a running server or a device that has seen more.

**Test.** `test_harm_to_the_newest_file_of_a_stopped_node_is_a_hole_and_no_shorter_log`, `test_no_flipped_bit_is_read_or_costs_more_than_its_own_write`, `test_the_marks_are_copied_only_after_their_write_is_synced`.

**Cost.** One small unsynced write for each synced one. No format changes.
