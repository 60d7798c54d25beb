# 420. A device's second labelling task trained in its first one's cluster

**Showed.** 300 examples with three labels joined a cluster with seven others in 7% of draws, and in 31% the other way round. Before "Found clusters from each device's log-odds for each centre", none of 300 did.

**Cause.** Each of a run's answers was taken to be a centre's favourite by its own chance. So a centre with one or two favourites had none of them a third or a tenth of the time, though the run had seen all its task's answers.

**Fix.** The case of none is weighed by what the run has not seen. That leaves 7 of 1,000 and 0 of 500, where noise feigns a shared label.

**Test.** `test_a_devices_second_labelling_task_gets_its_own_cluster_in_99_draws_of_100`.
