# 87. A model card named no round, or the wrong one

**Showed.** After a hold, the released version's card said that it had been trained in no round. A night later it named
that night, in which nothing was trained.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** The round was looked up by the version's number, and a hold gives the released weights a new one.

**Fix.** The round is that of the review of those weights. Weights that a cluster began with have none.

**Test.** `tests/ops/operator/test_after_a_hold.py`.

**Cost.** None.
