# 1702. After a restore and a rollback, devices trained the rest of a held night

**Found by** a model testing the fix of 1543, which caused it.

**How it showed.** A backup was taken in a night of wrong labels, which was then held. With devices off, it was restored and that half night was rolled back. Devices trained the examples that came after the backup, and that night was held again.

**Cause.** The restored ledger's stint ends with the backup, and replaced the longer one that the device had heard to be held.

**Fix.** A device keeps the rest of a stint that was set aside when it hears of a shorter one.

**Test.** `test_a_held_night_stays_parked_whole_though_a_restored_ledger_knows_only_its_beginning`.

**Cost.** None.
