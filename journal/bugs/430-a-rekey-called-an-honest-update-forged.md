# 430. A rekey called an honest update forged

**Showed.** An update that was unanswered at a `rekey` was refused as `forged`, for which the manual says to revoke the device. So was one that the restored backup had saved. No example was lost or doubled, since the bookmark put the device right.

**Found by.** The promise check (row U8).

**Cause.** Its receipt is signed with the former keys.

**Fix.** A `rekey` comes with a restore, which ends every leg. So an unverified receipt of an earlier epoch is `leg_void`, unless it has the leg and the bookmark that the ledger last saved for the caller. That one is acknowledged again.

**Test.** `test_an_update_that_is_unanswered_at_a_rekey_gets_the_true_answer_and_no_example_is_lost_or_doubled`.
