# 98. An interrupted rekey left the stolen keys in use

**Showed.** After a `rekey` was cut off between the authority's writes and the servers', nothing kept `up` from starting
on the old keys.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Nothing recorded that a rekey had begun.

**Fix.** `rekey` leaves a mark beside the authority until its last write. While it is there, `up`, `reload`, `restart`
and `keys` refuse, and say to run it again.

**Test.** `tests/ops/operator/test_founding.py` cuts it off at each write.

**Cost.** None.
