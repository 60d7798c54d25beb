# 03. An owner's restart dropped acknowledged training

**Open** in part: the weights survive a restart, but not all of the optimizer.

**Showed.** An aggregator was killed ten idle seconds after a leg was saved. The night's release had a loss of 9.0 on that leg's labels, against 2.2.

**Cause.** Only the mean was stored. What the weights had over it was in the owner's memory alone.

**Fix.** Each version has a blob with that lead and the night's usual step, and names one with the optimizer's correlations. An owner always begins from the store, so the rules by which it kept a replica in memory are gone. A hold, a rollback or a backup keeps them with the version.

**Still open.** One later run of that case ended at 2.26 with the kill, against 0.12 without. The momentum and the latest correlations are still lost, and in four simulated nights that raised this loss from 1.5 to 2.2 on average, with a share from each.
Storing them with each version has not been tried. `test_a_new_owner_takes_the_step_that_the_old_one_would_have` is expected to fail.

**Test.** `tests/aggregator/test_owner.py`. The audit and check 1h follow the lead from version to version.

**Cost.** With the small model, a version takes 2.0 MB of the store where it took 1.2, and the optimizer 1.9 MB every 25 steps. At 1B those are 92 MB for 48, and 23 MB.
Kept versions and backups have all three. `Publish`, `ReplicaUpdate` and `Arithmetic` have new fields, and `Stride` has left the ledger. Devices fetch what they did.
