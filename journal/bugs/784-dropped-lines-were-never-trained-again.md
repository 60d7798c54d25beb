# 784. Dropped lines were never trained again

**Found by.** Two models, testing devices and the operator's tools.

**Showed.** After `queue drop` and then a restore or a rebase, a device trained none of the 99 lines that it still had.

**Cause.** A drop erased the position of the training that it rested on, so no rewind undid it.

**Fix.** A dropped row keeps that position. That alone trained some lines twice in the seeded histories: a restore may undo a drop and only part of the training, and the file's earlier states had lost their path. So a file that has gone is linked to the one that took its path, and such lines become unsure again. Format 3's dropped lines get their positions from their equals.

**Test.** `tests/device/test_vanished_and_dropped.py`, and the `dropped_lines` histories.

**Cost.** Two columns in `examples.db`.
