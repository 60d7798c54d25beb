# 101. Evaluation sets were never deleted

**Showed.** An operator's examples stayed in the store after `evaluation-set --remove`, or a new file.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** The sweep did not know that kind of blob.

**Fix.** Its label has the round in which it was given. An unused one is swept while a round is open, from the second round after that.

**Test.** `tests/ops/operator/test_late_commands.py`.

**Cost.** None.
