# 100. `evaluate` advised a rollback that is refused

**Showed.** Where a held version did best on the operator's examples, `evaluate` advised a `rollback` to it.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** It chose among all kept versions, and a rollback does not release a held one.

**Fix.** It advises the best of the better versions that were not held. If there is none, it names the held one, and
`release`.

**Test.** `tests/ops/operator/test_after_a_hold.py`.

**Cost.** None.
