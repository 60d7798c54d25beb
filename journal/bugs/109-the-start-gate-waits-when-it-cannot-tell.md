# 109. The start gate waits when it cannot tell

**Open.**

**Showed.** No store node restarts while a peer is down. And the store stays down if the leader's disk is lost while one node is fetching messages that the third does not yet know to be committed.

**Cause.** A node and its one running peer look the same whether its disk is sound, or is an old copy that has forgotten a write which only it and the absent peer held. So any rule that starts the first loses that write in the second. In the other case the messages are only in the third node's Raft log, and NATS has no way to join that to another's.

**Fix.** None. The first needs a witness outside the three disks, which `fleettune vouch` is. For the second, [copying a peer's messages](../store-gate.md) mends all but this remainder.

**Test.** `tests/store/test_known_limits.py`, as expected failures.

**Cost.** The store is unavailable until the operator acts.
