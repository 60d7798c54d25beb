# 13. A server that slept through a restore deleted the release

**Showed.** An aggregator was paused while a backup was restored. On waking, its sweep deleted the restored deployment's released version.

**Found by.** The review of `850ef65`.

**Cause.** Nothing told a client that the store under it was another, so it judged the new blobs by the lost ledger.

**Fix.** A client's links talk only to the store that they first reached. They also ask each new connection for the last entry that the client has read, which tells when old copies of all the disks have been put back (`store/loyalty.py`). The check is made as a connection is opened, so no request can slip between it and its use. The server then waits until the new store holds a whole ledger, and starts afresh.

**Test.** `tests/store/test_identity.py`.

**Cost.** One read for each new connection. After all three nodes restart, servers hear one another's heartbeats only once a node serves reads.
