# 420. A device's second labelling task trained in its first one's cluster

**Showed.** 300 examples with three labels joined a cluster with seven others in 7% of draws, and in 31% the other way round. Before "Found clusters from each device's log-odds for each centre", none of 300 did.

**Cause.** Each of a run's answers was taken to be a centre's favourite by its own chance. So a centre with one or two favourites had none of them a third or a tenth of the time, though the run had seen all its task's answers.

**Fix.** The case of none is weighed by what the run has not seen. That leaves 7 of 1,000 and 0 of 500, where noise feigns a shared label.

**Test.** `test_a_devices_second_labelling_task_gets_its_own_cluster_in_99_draws_of_100`.

**Since 0.4.0.** By default [a small fleet declares its tasks](../declared-tasks.md), so no noisy centre decides. `test_a_small_fleets_second_labelling_task_waits_until_it_is_declared_in_every_draw` has the draws that failed.
