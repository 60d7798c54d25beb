# 981. After going back, two revocations became one name

**Found by** a model a model testing the fixes to verdicts and exports.

**How it showed.** A device revoked by this release and one revoked by 0.2.0 were both let in by the next restore.

**Cause.** The fix of 927 began a line with its break, and 0.2.0 ends one with it.

**Fix.** A line has a break at both ends.

**Test.** `test_a_revocation_is_synced_with_its_folder_before_the_ledger_hears_of_it`.

**Cost.** None.
