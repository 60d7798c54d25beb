# 287. A retired cluster's successor was held, and another task's adapter stood in

**Mended** in 0.2.0, by [two decisions](../two-decisions.md). Nothing stands in for a cluster with no release, and no night is compared with another cluster's adapter. The test is `test_a_new_cluster_has_no_release_until_its_own_night_passes`. What follows is the record of 0.1.0.

**Showed.** Of its two founders, one used the retired adapter and the other that of another task. Its sound night was held for being behind the first, which set 964 examples aside. The second then stood in, with a loss of 7.78 against the base model's 4.37. Seen once.

**Found by.** The promise check, seed 107001.

**Cause.** Both rules went by the one cluster that most founders came from, here by a tie. It had not been retired, so the night was held. And the base model was compared with whatever each device used, so the retired adapter spoke for the stand-in.

**Fix.** A cluster is a successor if half of the devices whose earlier examples judge it use a retired adapter, or, with no such examples, any of its guests. A stand-in is also withdrawn if the devices that use those very weights find the base model better, and the earlier examples are all of others.
At first any guest made it a successor, and any earlier example kept the stand-in. A tester showed on real servers that a wrong night was then built on, and that the stand-in stayed. Both cases are right with this fix, in one run each.

**Open** if the stand-in's only user does not report. It then serves `export` and `ask` unmeasured, and no device that did not have it. No fix was tried.

**Test.** `test_nor_its_successors_though_most_of_that_ones_devices_use_another_tasks_adapter`, and the three after it. `test_another_tasks_adapter_does_not_stand_in_if_its_only_user_is_silent` is an expected failure.

**Cost.** A new cluster with no earlier examples, whose night is only behind, is built on and not held if one of its devices uses a retired adapter.
