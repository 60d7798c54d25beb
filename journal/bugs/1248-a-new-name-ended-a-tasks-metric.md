# 1248. Renaming a task turned its own metric off

**Showed.** After `fleettune name damage parcels`, a night was released that `damage=checks:is_valid` would have stopped.

**Found by.** A model testing the operator's commands.

**Cause.** The setting was matched against the task's present name alone.

**Fix.** The ledger keeps a cluster's former names, which count while no other cluster has them.

**Test.** `test_a_renamed_task_keeps_its_metrics_until_another_takes_the_name`, which fails if former names are left out.

**Cost.** None. A misspelt name still matches nothing in silence, as does that of a task which is yet to be declared.
