# 364. A prompt close left a device in its earlier task

**Showed.** Now and then, a round's last device ended in the cluster of older work that had waited for a census.

**Cause.** It named its latest work's cluster in a last check-in. Its last update had already made it done, and the round could close between the two.

**Fix.** Every check-in names that cluster, and the ledger moves the device with its last update.

**Test.** `test_a_device_is_in_the_cluster_of_its_latest_work_as_soon_as_its_last_update_is_saved`.
