# 730. `trim` dropped the log behind snapshots that the store had refused

**Showed.** With two nearly full disks, three failed `trim` commands left their snapshots on the third. The last deleted the log and the confirmed snapshot from all three nodes. The loss of that one disk then lost the ledger.

**Found by.** A model testing the store.

**Cause.** A listing names a blob that any one node knows of, and compaction took every listed snapshot for a safe one. It would have trimmed behind damaged ones too.

**Fix.** Before it deletes anything, a trim has the nodes hash the snapshots that it relies on: the newest two, and the first from which the log can be followed (`Blobs.secure`).
One with a single copy is put again. One that still lacks a quorum is left alone, and the trim is planned without it. A new snapshot waits until the newest is secured or has no sound copy, so refused ones do not pile up.

The other deletions were read for the same mistake. The sweep and a rebase delete by the confirmed ledger, and `scrub --give-up` only after its own put of a snapshot has returned.

**Tests.** `tests/store/test_refused_snapshots.py`.

**Cost.** A trim that deletes something has up to three snapshots hashed on each node, and each new snapshot has the one before it hashed.
