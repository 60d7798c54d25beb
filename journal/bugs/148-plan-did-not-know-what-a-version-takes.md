# 148. `plan` did not know what a version takes in the store

**Showed.** It counted 4.0 MB for a version of the small model, which takes 6.7. It gave no figure for what the store keeps: 3.6 GB for each cluster of a 1B model, so that
the default quota is full, and training stops, with about a dozen of the 48 clusters that there may be.

**Found by.** Someone who attacked the store's fixes.

**Cause.** One constant stood for all that is stored beside the weights. The optimizers' share depends on the model's shape.

**Fix.** `footprint.stored_bytes` works it out from the shape. `plan` prints what is written and what is kept, and the runbook has the figures.

**Test.** `tests/ops/capacity/test_plan.py` holds both to the real blobs. At 1B the estimate is 3% low.

**Cost.** None.
