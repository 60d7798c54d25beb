# 188. One spoilt night took a device back to the task that it had left

**Showed.** A device did damage for a night and route for two. Then its route prompts got damage labels, and in the morning its `adapter` answered them with "claims desk".

**Found by.** A tester of the core.

**Cause.** A cluster goes on serving a device for seven rounds, and such a device moved there with no comparison, as one of two tasks does.

**Fix.** If it did none of its adapter's work that night, and the release there did not know its answers, it moves only as a newcomer from another cluster does.
The same cause handed it that release when its own cluster was retired. A retirement now makes it a newcomer to the clusters that it had left.

**Test.** `test_a_spoilt_night_does_not_take_a_device_back_to_the_task_that_it_left`, and `test_a_retirement_does_not_hand_a_device_the_release_of_a_cluster_that_it_had_left`.

**Cost.** A true return to a task that has changed meanwhile takes a second night. The fix left holes where [a whole fleet goes back](167-a-held-night-took-a-fleet-back-to-its-former-task.md).
