# 277. A verdict with no witnesses crashed every coordinator, for good

**Showed.** After `retire --into`, the heir's release failed its only device, and the others still used the retired adapter. At the next verdict the coordinator ended, and again at each restart. No device got an answer.

**Found by.** A tester of the fix for bug 131. The fault was older.

**Cause.** With no witnesses every report is heard, but guests and those kept from the release were left out of the losses. The verdict's words then had no loss to name.

**Fix.** If those are all that have reported, they count there too. Of 1,735 random verdicts on such fleets 28 had crashed, and none of 7,198 does.

**Test.** `test_a_cluster_whose_release_none_of_its_devices_uses_has_a_verdict`.

**Cost.** None.
