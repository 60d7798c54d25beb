# 247. Two nodes that were only fetching passed for shortened, and every blob was declared deleted

**Showed.** Two nodes were catching up, one blob was deleted, and the power failed. The leader came back with an empty folder. The store started without 149 of its 152 blobs,
and when the leader's own disk was brought back, NATS erased that too. The same case had waited, and lost nothing, before [bug 179's fix](179-a-power-cut-after-a-deletion-stops-the-store.md).

**Found by.** A tester of that fix, with real power cuts.

**Cause.** Fetched messages are not synced, so after a cut a fetching node's newest file is empty, and its log has any recent deletion. Two such disks were taken for proof.

**Fix.** They prove it only if the third's log reaches their snapshots, so that it is no empty or old disk in the leader's place.

**Test.** `test_nor_do_two_beside_an_empty_or_old_one_since_both_may_have_been_fetching_from_it`.

**Cost.** Bug 179 was open again where the third node was far behind or had lost its disk. A synced mark, left by a gate that has seen its disk whole, now tells the two cases apart. With it, this case still waits and loses nothing.
