# 2018. A large fleet's labelling tasks were mixed on its first night

**Found by.** A model running a pilot of 240 devices on real text, with no declared task.

**Showed.** 9 of one task's 35 devices trained in another's cluster, and 5 of another's split off. In simulated fleets with seven tasks, 6 to 13% of examples did so.

**Cause.** A device's odds take two labelling tasks for one, the census joined groups unless their median was 55 to 1 against, and a device went to the likeliest centre, which need not be the nearest.

**Fix.** [The first census is checked](../checked-census.md) by the answers that its groups share. A device takes the cluster that its distinct answers fit best, and waits if two fit alike.
[Groups are joined only on odds in favour](../checked-census.md#a-third-try), a check in doubt waits for the devices that have not called, and `status` asks about a doubtful cut.

**Test.** `test_like_labelling_tasks_each_get_one_cluster_on_the_first_night` and the others of `tests/coordinator/test_checked_census.py`, and `benchmarks.clusters.discovery` on real text.

**Cost.** Three hearings in place of one, and about 1% of examples wait a night. A fleet with an absent device may wait a tenth of its first window.

**Left.** Under Dirichlet(0.1), 6% of examples train in a second cluster of their own task until the operator unites them, and no fleet of eight reached 98%. Over 28 fresh fleets 0.17% were mixed, and 1.7% in the worst, where half of the fleet was late. One tuning fleet mixed 3.0%.
