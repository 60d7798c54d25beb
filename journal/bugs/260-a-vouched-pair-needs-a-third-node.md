# 260. A vouched pair needs a third node if one of them has no log yet

**Mended** by [keeping the log in segments of our own](../log-segments.md). A vouched pair begins a generation of its own, in which neither has a Raft log, and the new node catches up. The test is `test_the_operator_can_go_on_without_a_node_that_will_never_return`. What follows is from before.

**Showed.** One node is gone for good, and a survivor was so new that it has no log of a stream. The operator vouches for both. The new one says "vouching cannot help", and the store waits until an empty node is started in the lost one's place.

**Found by.** The author of the fix for [bug 234](234-a-vouched-pair-never-elected.md).

**Cause.** NATS counts the vote of an empty log only if all three vote. The gate can copy the partner's log, but only from a stopped node, and a vouched partner starts at once.

**Not done.** The partner would have to stop for a peer that asks, while the third is silent, and the copy would be made with no sight of the third disk. That is a second way to start, for the operator's word alone,
where an empty node is safe and needs nobody's word. It was not written.

**Test.** `test_a_vouched_pair_goes_on_alone_though_one_has_no_log_of_a_stream_yet`, in `tests/store/test_known_limits.py`, is expected to fail.
