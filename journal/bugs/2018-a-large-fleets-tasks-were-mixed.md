# 2018. A large fleet's labelling tasks were mixed on its first night

**Found by.** A model running a pilot of 240 devices on real text, with no declared task.

**Showed.** 9 of one task's 35 devices trained in another's cluster, and 5 of another's split off. In simulated fleets with seven tasks, 6 to 13% of examples did so.

**Cause.** A device's odds take two labelling tasks for one, the census joined groups unless their median was 55 to 1 against, and a device went to the likeliest centre, which need not be the nearest.

**Fix.** [The first census is checked](../checked-census.md) by the answers that its groups share. A device takes the cluster that its distinct answers fit best, and waits if two fit alike.

**Test.** `test_like_labelling_tasks_each_get_one_cluster_on_the_first_night`, and `benchmarks.clusters.discovery` on real text.

**Cost.** Three hearings in place of one, and about 0.3% of examples wait a night.

**Left.** Depots with hardly a label in common can be cut apart, and two tasks can be joined if half of the fleet is late. [A second try](../checked-census.md#a-second-try) traded the one for the other, and was taken out.
