# 1200. One machine held two nodes of a store group

**Found by** a model testing the core.

**How it showed.** With `store = 2` on each of `init`'s three machines, one machine off stopped every export, and its disk's death lost a released version.

**Cause.** Nodes were dealt to machines in turn only within one `[[machines]]` table, and `init` writes a table for each.

**Fix.** Groups are formed over the whole file. Each takes its nodes from different machines, those with most left first. So a machine has two of a group only if it has more nodes than there are groups. `upgrade` builds a new store, so it regroups an existing deployment.

**Test.** `test_no_machine_has_two_nodes_of_a_store_group_if_that_can_be_helped`.

**Cost.** In such a deployment, the ledger moves to other nodes at the upgrade.
