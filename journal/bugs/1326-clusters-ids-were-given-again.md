# 1326. A restore or a rebase gave clusters' ids again

**Found by** a model reading the ledger's rules against promise V11.

**How it showed.** After either, `c2` could be another task's cluster. A script that exports `c2`, or an application that reads `adapters/c2`, would get that task's adapter in silence.

**Cause.** An id was the number of clusters in the state.

**Fix.** A rebase goes on counting. A backup cannot know which ids came after it, so a restore skips to a thousand times its epoch. Noting ids beside the authority, as rollbacks are, cannot work: servers found clusters with no command. Only a history with over 1,000 clusters could still meet the next epoch's ids.

**Test.** `test_no_clusters_id_is_given_again_after_a_rebase_or_a_restore`, and `test_a_cluster_that_a_restore_undid_gets_another_id_and_its_device_the_new_adapter`.

**Cost.** After a rebase, a script that names `c1` fails, with the list of clusters. Ids after a restore have seven digits.
