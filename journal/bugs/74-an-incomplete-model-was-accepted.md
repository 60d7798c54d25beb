# 74. A model that lacked a shard was accepted

**Showed.** `init` and `rebase` took a model that lacked a shard. `rebase` dropped every adapter for it, and the servers
then refused the whole model as another one.

**Found by.** The review of `850ef65`.

**Cause.** `check_whole` looked at one matrix of the last layer.

**Fix.** It looks up every tensor that the model uses, with its shape.

**Test.** `tests/ops/operator/test_founding.py` takes each tensor away in turn.

**Cost.** None.
