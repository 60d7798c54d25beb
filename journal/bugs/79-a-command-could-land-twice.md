# 79. A command could land twice

**Showed.** The store knows a resent record for 15 minutes. A copy of a `rollback` that sat for longer in a paused node's socket would have discarded all that was learnt since.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** An operator's records name no state that they were meant for.

**Fix.** The rules reject one that is over ten minutes old by the ledger's clock.

**Test.** `tests/ops/operator/test_late_commands.py`.

**Cost.** None.
