# NN. An import retired another task's cluster

**Showed.** `task --from` retired the nearest unnamed cluster, also if it was one of two twins, or was near by only one centre that it had taken in.

**Cause.** It used the loose test by which a plain `task` only names a cluster.

**Fix.** It retires a cluster only if that is the one unnamed cluster near the examples, and is near as a whole. A lone twin of the imported task still looks like it.

**Test.** `tests/ops/operator/test_importing.py`.

**Cost.** In doubt, the operator retires the old cluster.
