# 23. An imported adapter was swept

**Showed.** `task --from` reported success, and its weights were on no node.

**Found by.** The review of `850ef65`.

**Cause.** The blob was labelled with the next cluster's name before the upload, and the record took the grouping after it. If a cluster was founded in between, the sweep took the blob for that cluster's garbage.

**Fix.** The name and the grouping are read together, so the ledger rejects the record and the command says to run it again.

**Test.** `tests/ops/operator/test_importing.py`.

**Cost.** None.
