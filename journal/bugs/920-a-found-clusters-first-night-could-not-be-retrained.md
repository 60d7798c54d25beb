# 920. The night in which a cluster was found could not be trained again

**Found by** a model testing the operator's tools.

**How it showed.** The night was held, and the verdict advised `retrain`. That was refused: "round 0 is not one of the last 14".

**Cause.** A cluster's first stint had no round, since only an opening set one.

**Fix.** Founding sets it. A first night that 0.2.0 recorded still has none, so its examples must be added again.

**Test.** `test_the_night_in_which_a_cluster_was_found_can_be_trained_again`.

**Cost.** None.
