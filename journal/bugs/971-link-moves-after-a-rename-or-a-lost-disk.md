# 971. `adapter` moved to another task after a rename and a restore, or a lost disk

**Showed.** A device had rightly kept its link after a night of another task. Either history moved it: 40 of 40 right answers became 0.

**Found by.** A model testing the fixes to adapters.

**Cause.** With no link, a device links to the cluster that it is in. After a restore it dropped the link if the task's name differed, taking the name for the task. When it joined again, the ledger forgot where its link had been.

**Fix.** An offer lists the earlier eras in which the cluster was the same one. The ledger keeps the link's place through a join, and a hello gives it. A device with no link puts it back there, and moves it only as it would have before.

**Test.** `test_a_restore_that_undoes_a_new_name_does_not_move_the_link` and `test_a_lost_disk_does_not_move_the_link` in `tests/gate/test_mishaps.py`. The state machine now loses disks.

**Cost.** A field in the hello and one in the offer. Where the device's era is not in the restored ledger's past, as after a second restore of one backup, names still decide, and a dropped link goes back to where the backup had it.
