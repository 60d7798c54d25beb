# 21. One flipped bit kept the store down

**Showed.** After all three nodes stopped, one had a damaged Raft snapshot. The store stayed down, though two disks were sound.

**Found by.** The review of `850ef65`.

**Cause.** The gate read only the snapshot's name, so it chose that node for the first pair each time. Of 26 kinds of damage to one node's files, only that to a Raft snapshot, a stream's or the servers' own, kept the store down.

**Fix.** When NATS reports a corrupt snapshot, the node marks its disk and stops the server. The disk then counts as empty, as one of an earlier store does: the other two start, and it sets its data aside and catches up.

**Test.** `tests/store/test_damage.py`.

**Cost.** The store waits for one failed start. The check relies on a line that the pinned release of NATS logs.
