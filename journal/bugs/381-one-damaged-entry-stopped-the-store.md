# 381. One damaged entry stopped the store, after a crash as a generation began

**Showed.** One node reaches a new generation, all crash, and that node's last entry is damaged. The only other disk with the entry waited for ever to compare it with the damaged one, and supplied nothing meanwhile.

**Found by.** Writing [a model of the recovery](../recovery-model.md).

**Mended.** Each disk records its lineage, so the gate knows without reading an entry whether two disks share a history.

**Test.** `test_a_disk_that_crashed_as_a_generation_began_still_mends_the_one_that_got_further`.
