# 125. A model with a matrix of a type that is not computed was accepted

**Showed.** `init` took a model with one matrix in 8-bit integers. `rebase` makes the same check before it drops the adapters.

**Found by.** A search of the device and the model's readers.

**Cause.** Bug 74's fix checked each tensor's name and shape. Its type was checked when it was first read.

**Fix.** It is checked when the tensor is looked up.

**Test.** `tests/ops/operator/test_founding.py`.

**Cost.** None.
