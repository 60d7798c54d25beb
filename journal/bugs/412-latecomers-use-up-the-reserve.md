# 412. Latecomers use up the reserve, though other devices could rehearse

**Showed.** One late thief had a reserve of about 64 devices rehearse nearly all that it may. A device that comes after that is refused with `too_late`, and keeps its examples for the next night.

**Found by.** [The trials of late thieves](../latecomers.md#a-thief-that-goes-on).

**Cause.** The reserve is drawn once in a round. The other finished devices are told that they are not needed, and stop asking.

**Still open.** They would have to go on calling, in a fleet of any size. A cluster of 64 or fewer has no others.

**Test.** `test_other_finished_devices_relieve_a_reserve_that_latecomers_have_used_up`, expected to fail.
