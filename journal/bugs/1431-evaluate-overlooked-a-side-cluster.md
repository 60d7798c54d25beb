# 1431. `evaluate` overlooked a side cluster

**Found by.** A model testing the fix of bug 1260.

**Showed.** Given a file of a side cluster's work, `evaluate` measured another task's cluster, with 0% exact match.

**Cause.** It chose among the centres as a device is sent them, in which others' side clusters have no name.

**Fix.** The operator chooses among all clusters.

**Test.** `test_evaluate_chooses_the_cluster_that_does_the_files_work`.

**Cost.** A liar's side cluster that copies a task's centre may be the one that a file is most like. The heading names the cluster, and `--task` chooses it.
