# 75. Every device downloaded a second copy of the whole model

**Showed.** With Mistral's `consolidated.safetensors` in the model's folder, each device's first download held the whole
model.

**Found by.** The review of `850ef65`.

**Cause.** Every tensor that was not a layer's went into `ends.safetensors`.

**Fix.** Only the embedding, the last norm and the head do.

**Test.** `tests/ops/operator/test_founding.py`.

**Cost.** The identity of a model with such tensors changes, to that of the same model without them.
