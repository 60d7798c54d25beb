# 271. A rollback to an imported adapter left the dropped night `unmeasured`

**Showed.** `versions` did not call that night `withdrawn`.

**Found by.** A tester of the fix for bug 215, which caused it.

**Cause.** An import has no verdict, so nights were compared with its number, which the unmeasured verdict had raised above them.

**Fix.** They are compared with the first number of those weights.

**Test.** `test_a_rollback_to_a_renumbered_import_withdraws_the_unmeasured_night`.

**Cost.** None.
