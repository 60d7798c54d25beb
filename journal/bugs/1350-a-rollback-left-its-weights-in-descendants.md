# 1350. A rollback left the withdrawn weights in clusters that were founded from them

**Showed.** A night taught a backdoor, and a second task began from it. After the rollback that task's devices still had it (K27). The command named the cluster afterwards, and no command could take the weights out: a retired cluster's release stays in use.

**Found by.** A model reading the rules of releases.

**Cause.** All of such a cluster's versions build on the withdrawn one, so it had nothing to go back to.

**Fix.** A cluster that still has its first stint can be rolled back to version 0, the base model. `rollback` works out which clusters still build on what it would withdraw, and does nothing until it is told `--descendants withdraw` or `keep`.

Three other designs were reasoned about, and not built. Always withdrawing takes a sound task's adapter from its devices when another task merely got worse, and breaks R5: only the operator knows why a night must go. Subtracting the withdrawn weights leaves what later steps learnt on top of them. Founding every cluster from the base model gives up the warm start for a rare event.

**Test.** `tests/gate/test_descendants.py`.

**Cost.** A script that rolls back such a cluster must add the option. A cluster that is founded while the command runs is not asked about.
