# 530. All sentences looked alike on SmolLM2

**Showed.** `workload`'s damage and route shared a cluster, in fleets of any size.

**Cause.** Common words lie far along one axis of the head, which took most of each sketch's length.

**Fix.** [That axis is taken out](../like-tasks.md#the-cause-is-one-axis-of-the-head). A deployment upgraded from 0.1.0 keeps it, since its centres have it.

**Test.** `test_the_default_workloads_damage_and_route_are_parted_once_the_axis_is_taken_out`.
