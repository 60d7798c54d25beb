# 412. Latecomers use up the reserve, though other devices could rehearse

**Showed.** One late thief had a reserve of about 64 devices rehearse nearly all that it may. A device that came after that was refused with `too_late`, and kept its examples for the next night.

**Found by.** [The trials of late thieves](../latecomers.md#a-thief-that-goes-on).

**Cause.** The reserve was drawn once in a round. The other finished devices were told that they were not needed, and stopped asking.

**Fix.** The next device in the draw relieves each that is spent, up to 64 for each latecomer, so that no one of them can use up all. The 256 or so that may be asked to vote go on offering to rehearse, since they call until the close in any case.

**Limit.** That is rehearsal for about eight usual latecomers in a row, where it was two. The rest of a larger cluster still leave. To keep them, every device of a fleet would call and hold its examples in memory until the close, and that was not built.

**Test.** `test_each_latecomer_in_a_row_finds_rehearsers_that_are_still_calling_and_none_can_use_up_all`.

**Then: latecomers that make a quorum do without rehearsal**, once one has waited 30 s for it, and each that finishes rehearses for the rest. One or two still wait for a third, or for the next round. `test_latecomers_in_a_row_train_among_themselves_once_the_rehearsal_is_used_up`. [What that gives thieves](../pacing-by-real-passes.md#refusals-that-are-not-final).

**Cost.** A voter calls every 10 s at the longest, where it was 20 s. A late thief has twice the rehearsal beside it.
