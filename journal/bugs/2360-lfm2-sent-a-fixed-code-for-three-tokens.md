# 2360. At the usual cut, an LFM2 device sent a fixed code for each three tokens

**Showed.** LFM2 begins with two convolutions of three taps. At a cut of 1 an activation depended on only the last three tokens, and at 2 on the last five, so a server could look them up in a table that serves every example.
Promise 5 forbids that. The manual warned of it, and a warning is no fix.

**Cause.** The cut was 1 for every model. It was also 1, whatever `recipe.cut` said, wherever a device measures a loss: in votes, and to place its examples. So an operator who followed the warning and set 3 still sent that code.

**Fix.** `ModelConfig.least_cut` counts the layers up to the first that is no convolution. A new deployment gets that cut, and `init`, `rebase` and every server refuse a lower one. Losses are measured from it, and a device downloads those layers at once.
A model that has no such layer before its last is refused. A sliding window counts as attention: Gemma 3's has 512 tokens, and no table holds every run of so many.

**Test.** `tests/model/test_least_cut.py`. The tests of arithmetic still cut LFM2 at 1, since they send nothing.

**Cost.** An LFM2 device runs three layers and not one. A server can still [rebuild the text](../leakage.md), as with every model, but only by working through each example.
