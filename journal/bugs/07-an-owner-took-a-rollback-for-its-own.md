# 07. An owner took a rollback for its own version

**Showed.** After a rollback to an untrained version, the discarded weights were published on top of it.

**Found by.** The review of `850ef65`.

**Cause.** The owner had stored nothing yet, so its key was empty, and so is an untrained version's.

**Fix.** An owner that has stored nothing has published nothing.

**Test.** `tests/aggregator/test_owner.py`.

**Cost.** None.
