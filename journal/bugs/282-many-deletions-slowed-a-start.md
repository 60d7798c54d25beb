# 282. Many deletions slowed a start of all three store nodes

**Showed.** One node was down while 14,900 of 15,000 small blobs were deleted, and the others were then killed. The first server started after 44 s, where it had taken 5 s. Nothing was lost.

**Found by.** A tester of [the fix for a lost file](202-one-damaged-file-erased-the-sound-copies.md).

**Cause.** `absences.first_lost` searched all the names in the Raft log once for each absent message.

**Fix.** It goes through them once, and looks each piece up in a set. The verdicts are the same.

**Test.** `test_many_absent_messages_are_accounted_for_without_a_search_of_the_log_for_each`.

**Cost.** About 1 KB of memory for each absent message, while they are accounted for.
