# 243. The adapter that does nothing was not synced

**Showed.** After a rollback to the base model, `release.json` and the link reached the disk before the weights. A power cut could have left an empty adapter in use, which the device took for whole.

**Found by.** A tester of devices, by reading.

**Cause.** Only downloaded adapters were synced.

**Fix.** Both kinds are written by one function.

**Test.** `test_the_adapter_that_does_nothing_is_on_the_disk_before_its_facts_say_so`, on the order of the calls. No power was cut.

**Cost.** None.
