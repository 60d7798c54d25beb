# 1203. A task that was retired in mid-round, and declared again, was taught its cut-off legs twice

**Showed.** 848 of 4,452 examples entered its weights twice.

**Found by.** A model testing the core.

**Cause.** A device's next leg, in another task, replaced the ledger's one note of its unsaved passes.

**Fix.** That of 951, which keeps earlier notes. The script now finds 4,737 examples in the weights, and 4,737 saved.

**Test.** `test_a_replay_is_due_in_a_retired_cluster_that_comes_back_though_its_device_has_trained_elsewhere`. It fails if the ledger keeps no earlier notes.

**Cost.** None.
