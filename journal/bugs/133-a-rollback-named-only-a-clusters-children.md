# 133. A rollback named only a cluster's children

**Showed.** By reading. A cluster that was founded from such a child has the discarded weights too, and `rollback` did not name it, even if the child had been retired.

**Found by.** A walk through the known faults.

**Cause.** The command looked one generation down.

**Fix.** It follows the whole line. It still changes no other cluster: each has passed a gate of its own, and rolling it back would drop acknowledged work that the operator did not name. That is promise R5.

**Test.** `test_a_rollback_names_the_clusters_founded_from_what_it_discards_and_no_others`.

**Cost.** None.
