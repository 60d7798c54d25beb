# 781. Erased examples could not be added again

**Found by.** A model testing the operator's tools.

**Showed.** After `forget` and a restore, the same batch or inbox file added nothing, and the inbox deleted the file.

**Cause.** The batch's name and hash, which outlive its text, stood for "it is stored".

**Fix.** A batch that comes again gives every row its text back. Saved rows get it too, since the device may not have heard of the restore yet, and so do the rows of a `retrain` order. Rows that `forget --all` erased wait again if they are surely untrained, which their position records. They are parked if another disk has trained since, or under `privacy.epsilon`. A batch whose rows were forgotten keeps the position from which all were saved; if a restore has undone that, they come back parked.

**Test.** `tests/device/test_adding.py`, and the `erased_batches` histories in `test_histories.py`.

**Cost.** `examples.db` has format 4, which 0.2.0 cannot open. A retry of an erased batch needs room in the queue.
