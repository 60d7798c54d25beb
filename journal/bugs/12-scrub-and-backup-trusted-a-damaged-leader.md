# 12. `scrub` and `backup` trusted a damaged leader

**Showed.** A leader whose file was cut short listed 5 of 10 blobs. The backup left the others out, and after a clean scrub at each replaced disk they were on no node.

**Found by.** The review of `850ef65`.

**Cause.** Both took the list of blobs, and the log's extent, from the leader alone.

**Fix.** The backup copies what the ledger needs, from any node. The scrub asks every node for what the ledger needs and for what the other nodes hold, and both take the log's ends from all three.

**Test.** `tests/ops/operator/test_backups.py`: a leader that has lost blobs, and a head that no node has.

**Cost.** A scrub reads each copy twice, since only a leader can list keys without their content, and it replays the ledger.
