# 265. Two restores made a sound disk count as lost

**Showed.** A backup was restored, another was taken, and that was restored. Each device that had not been in a round meanwhile erased its held-back examples, so the next night was unmeasured. Where its file had been edited, none of its new examples was trained.

**Found by.** A tester of the operator's commands.

**Cause.** The ledger remembered one former era. A disk from the one before went back to its first example.

**Fix.** It keeps a device's position at the end of every era that led to the present one.

A tester of that fix restored one backup twice, with a round between, and seven saved lines of an edited file were trained again. So the device keeps those positions too, and goes back to the latest that both share.

**Test.** `test_a_backup_that_is_restored_twice_undoes_only_what_came_after_it`, and `test_a_device_that_misses_two_restores_keeps_its_account_of_what_is_saved`.

**Cost.** `HelloReply.era_positions` replaces two fields. The state grows by two numbers a device for each restore.
