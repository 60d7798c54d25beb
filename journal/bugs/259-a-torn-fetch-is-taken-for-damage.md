# 259. A power cut in mid-fetch can get a sound disk called damaged

**Mended** by [keeping the log in segments of our own](../log-segments.md). A catch-up syncs each batch before the next, so a cut tears only the last write, which is as if never made. The test is `test_a_catch_up_that_a_power_cut_tears_is_no_damage_even_beside_an_empty_disk`. What follows is from before.

**Showed.** With real power cuts, a node that was catching up said that one of its last files "is corrupt or cut short". Alone, it was set aside and caught up again.
Beside an empty disk, the gates said "the disks belong to different stores", and waited. Once the leader's own disk was back, no blob was missing. One of two later cuts in mid-fetch left the same: a file cut short, and two empty ones after it.

**Found by.** A tester of the fix for [bug 179](179-a-power-cut-after-a-deletion-stops-the-store.md).

**Cause.** The check for damage takes all messages up to the snapshot for synced. A node that is fetching has its leader's snapshot, and has not synced what it has fetched, so a cut can tear a file that is not the newest.

**Not done.** Two fixes were weighed and not written, since each risks messages to spare a wait.

- To pass a torn file after which no other has a message. The disk would then count as [shortened](247-two-fetching-disks-passed-for-shortened.md), with the torn message among those that it holds, and could be the one on which the stream's end is marked.
  And a later file that did survive would still leave a hole.
- To drop the files from the torn one on, if the disk ends before its snapshot. A shortened disk with one flipped bit ends so too, and all three may be such disks.

**Test.** `test_what_a_power_cut_tears_of_a_fetch_is_no_damage`, in `tests/store/test_known_limits.py`, is expected to fail.
