# 1260. A small task waited for ever

**Showed.** Promise checks broke D2, F4 and R10: 57 examples of one task got no cluster (seed 1210), nor did 154 in two nights (seed 1112), nor a task whose cluster was retired. This was K56.

**Found by.** The promise check, and then a model reading the census.

**Cause.** A night of waiting counted for nothing, so the same census was held every night. It failed for ever in five ways:

- The task had under 100 examples, and got no more.
- It had one device in a fleet of over ten, or under 1.5% of the fleet.
- Its devices that were in doubt outvoted the one that was sure. The group was joined to a cluster, which that device still refused. In a simulated fleet, 195 examples waited so.
- It lay behind another waiting task on its device, which reports only its next run.
- Its texts had voted, so it had no fingerprint.

**Fix.** The ledger counts the nights in a row that a device is left with such work. Its examples count again for each, and at 100 they get a *side cluster*, whatever the census found. [The design](../small-fleets.md#waiting-ends).

**Test.** `tests/coordinator/test_side_clusters.py`.

**Cost.** Three fields in the ledger. A cluster of a few dozen examples learns less than a shared one would. A run that is wrongly taken for another task now trains apart, where it used to wait.
With twelve side clusters in use, further work waits as before.

**Since 0.4.0.** Side clusters and their tests are gone. Such work waits, `status` asks for its task, and [a declaration](../declared-tasks.md) trains it: see `tests/coordinator/test_declared_tasks.py`.
