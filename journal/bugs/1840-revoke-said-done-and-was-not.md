# 1840. On a full disk, `revoke` said that it was done, and was not

**Found by.** A model testing the operator's commands.

**Showed.** The disk of `authority/` had one block left. `revoke` said "It is done, but", and the device saved 38 more examples.

**Cause.** It writes its notes before the ledger's record, and the error for a note is worded for one that comes after.

**Fix.** It goes on to the ledger, and only then says which note is missing. `enroll` had the same words for a token that it never printed, and now says that it gives none.

**Test.** `test_a_device_is_revoked_though_that_cannot_be_noted`.

**Cost.** None.
