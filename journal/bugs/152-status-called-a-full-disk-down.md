# 152. `status` said only "Down" of a store node with a full disk

**Showed.** Once, in a check of the promises (F10).

**Found by.** The promise check.

**Cause.** `status` looks for 2.5 s. The node spent 2 s asking its own stopped server before it answered, and `status` used no node's answer until it had
all three, which takes longer during an election.

**Fix.** A node whose disk has stopped its server answers at once, and each node's answer is used as it comes.

**Test.** `tests/ops/launch/test_vitals.py`.

**Cost.** None.
