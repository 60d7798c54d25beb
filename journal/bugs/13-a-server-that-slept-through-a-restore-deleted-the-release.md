# 13. A server that slept through a restore deleted the release

**Showed.** An aggregator was paused while a backup was restored. On waking, its sweep deleted the restored deployment's released version.

**Cause.** Nothing told a client that the store under it was another, so it judged the new blobs by the lost ledger.

**Fix.** A client's links talk only to the store that they first reached. The check is made as a connection is opened, so no request can slip between it and its use. The server then waits until the new store holds a whole ledger, and starts afresh.

**Test.** `tests/store/test_identity.py`.

**Cost.** None.
