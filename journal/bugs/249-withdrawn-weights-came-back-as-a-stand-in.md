# 249. A rollback was confirmed, and the withdrawn weights came back as a new task's stand-in

**Showed.** Two devices took up a new task, and were switched off before they had measured. While its verdict was awaited, the operator rolled their former task back.
The verdict was `unmeasured`, and the two were then given the withdrawn weights as the new task's release.

**Found by.** A tester of the operator's commands.

**Cause.** What a new cluster's devices were using is noted at the close. A rollback replaced it only where it had already become a stand-in.

**Fix.** A rollback also replaces it in any other cluster that awaits its verdict, with what that cluster's guests are compared with.

**Test.** `tests/coordinator/test_witnesses.py::test_so_it_does_while_that_clusters_verdict_is_awaited`.

**Cost.** None.
