# 143. Examples that `forget` erased could be written back

**Showed.** If it ran between the device's reading and its rewriting of the held-back examples, they were all there again.

**Found by.** A search of the device and the model's readers.

**Cause.** Nothing kept the two processes apart.

**Fix.** Both lock the folder, for the sketches too.

**Test.** `tests/device/test_forgetting.py`.

**Cost.** None.
