# 52. Accepted settings crashed the servers

**Showed.** `opens_at = 22`, a time with an offset, or `recipe.cut = 6` passed `init`, and servers then crashed in a loop. The cut was by then fixed in the ledger.

**Found by.** The review of `850ef65`.

**Cause.** Nothing checked them. Nor had any number an upper limit, and `recipe.rate` could be 0.

**Fix.** A time with an offset is refused, and every number has a range. `init` checks the cut and the split servers' budget against the model before it writes. No server, `restart` or `rebase` gets as far as the ledger with too deep a cut.

**Test.** `tests/ops/launch/test_deployment.py`.

**Cost.** None.

Fourteen deployments with settings at their edges were later run with the real commands, and none crashed. A proxy's port of 99999 was accepted, and is now refused.
`recipe.version_rank = 1024` took over 7 GB of an aggregator even with the small model, and had saved nothing in four minutes. The most is now 256.
