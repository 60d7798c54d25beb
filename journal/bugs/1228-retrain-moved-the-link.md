# 1228. `retrain` of a former task moved `adapter` back to it

**Showed.** A device had changed from damage notes to chats, and had run `forget`. After a round that only retrained old notes, it answered chats with a label.

**Found by.** A model testing devices.

**Cause.** The link goes towards the cluster in which the ledger has the device, which is that of its latest leg.

**Fix.** If its latest update had only retrained rows, the device goes by the cluster of its latest new ones. So does `fetch`. It also names that cluster as its home as it checks in, so that the ledger and `status` have it there once it has finished.

**Test.** `test_retraining_a_former_task_does_not_decide_the_link`, `test_a_device_that_only_retrains_a_former_task_stays_in_the_cluster_of_its_present_one`.

**Cost.** None.
