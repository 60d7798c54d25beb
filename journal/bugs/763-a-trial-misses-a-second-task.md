# 763. A trial reached none of a task's devices if they had a second

**Showed.** `release --share 0.99` reached 0 of 5 devices, and `versions` gave the task 0 devices where `status` gave 5.

**Found by.** A model testing known issues. It was [bug 610](610-a-trial-misses-a-devices-other-task.md).

**Cause.** Lots were drawn only among the devices whose one present cluster that was.

**Fix.** The draw, `versions` and the counts of who has a release all go by the devices that follow the cluster: those that are in it, have its adapter, or have trained there lately.

**Test.** `test_a_trial_reaches_its_share_of_a_tasks_devices_though_they_are_in_another_cluster` in `tests/gate/test_operator.py`.

**Cost.** None.
