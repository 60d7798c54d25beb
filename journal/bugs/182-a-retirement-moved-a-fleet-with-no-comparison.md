# 182. A retirement moved a fleet to a far worse adapter with no comparison

**Showed.** Four devices had left damage for route. The route cluster was retired, and after one small night they all had the damage cluster's adapter, with a loss of 11 where theirs had 0.01.

**Found by.** A tester of the fix for one device that goes back.

**Cause.** In a cluster that serves nobody, the trainers are all that can guard its release, so they compare with that and not with what they use. Nothing then kept them from moving, with or without a retirement.

**Fix.** They still guard it, and now need a reason to move like any other device. Those of a retired cluster measure its adapter as their fourth version, and move when the release is no worse on tonight's examples.
Making them guests instead would have left the cluster's own release unguarded.

**Test.** `test_a_fleet_keeps_a_retired_clusters_adapter_until_the_one_that_it_had_wholly_left_is_as_good`, and `test_it_still_guards_that_clusters_release_and_the_retired_adapter_confirms_no_change`.

**Cost.** The ledger's `Measuring` gains `retired`. After a night that was not released, the fourth version is that night's, so they move a night later.
