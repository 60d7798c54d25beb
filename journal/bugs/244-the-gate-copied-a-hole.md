# 244. The gate copied a peer's files with a hole that a power cut had left

**Showed.** A node with the newest log was still fetching, and the leader's disk was lost. A power cut had taken the end of one of the third node's files, and left the next. The gate copied those files,
and three acknowledged blobs were then missing from two of the three nodes, with no word of it.

**Found by.** The author of the fix for [bug 179](179-a-power-cut-after-a-deletion-stops-the-store.md), who forced the state. No real cut has left it.

**Cause.** A node's messages after its own snapshot are not synced or checked, since NATS writes them anew from its log. A node with a later snapshot does not, but the gate asked only what the peer's last message was.

**Fix.** A gate reports its messages only as far as they are sound and unbroken after its snapshot. If that is not far enough, the peer's log is replayed, as for messages that it had yet to apply.

A source that has [lost an older file](202-one-damaged-file-erased-the-sound-copies.md) is still copied. A copy is made only when no node can lead, so that takes a second bad disk.

**Test.** `tests/store/test_power_cut.py::test_a_peers_files_are_not_copied_as_they_are_if_the_cut_has_left_a_hole_in_them`.

**Cost.** A start hashes the files after each snapshot, and the snapshot's last file a second time. A deletion that has removed one of the later files also leads to a replay, which is slower than a copy.
