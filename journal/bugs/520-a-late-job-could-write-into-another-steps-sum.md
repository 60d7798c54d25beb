# 520. A late job could write into another step's sum

**Showed.** Only in a test of real sums on scripted engines. A sum that was given up while a backward job of its own was still queued gave its block to that engine's next sum.
A slow lane's job yields to the usual lane's, so it could run last, and replace a step's gradient with one of passes that the step did not name.

**Found by.** Reading who may hold a block, [in order to share them](../a-light-owner.md#memory).

**Fix.** A block is spare only once every job that writes to it has ended.

**Test.** `test_an_abandoned_sums_block_serves_no_other_until_its_last_job_has_ended`.
