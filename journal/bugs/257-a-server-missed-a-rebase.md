# 257. A server that missed a rebase went on with the old model

**Showed.** A machine was paused or cut off while `rebase` ran. It came back, was given legs, and computed them with the old model. The night was acknowledged, measured at a loss of 0, and released: its true loss was 7.32, against 0.04. Five times of five.

**Found by.** A tester of the servers and a tester of the operator's commands, each alone.

**Cause.** A server compared its model with the deployment's once, at its start. `rebase` refuses while it hears a heartbeat, but silence proves nothing.

**Fix.** A coordinator or an aggregator compares them after every record. A split server's heartbeat names its model, coordinators do not hear one that has another, and it stops once no coordinator has its own.
Two things could still happen in the moment after waking, and were found by reading. A sweep now reads the ledger to its end after it has listed the blobs, since names begin again. A device takes no layers from a catalogue of another model than it was told.

**Test.** `tests/ops/operator/test_missed_rebase.py`.

**Cost.** Some 30 bytes in a split server's heartbeat, and one empty write for each sweep.
