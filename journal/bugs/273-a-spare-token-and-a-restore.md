# 273. A restore brought a lost key back, if the spare token was made before the device joined

**Showed.** A name was given two tokens, and joined with one. After a backup its disk was lost, and it joined with the other. The restore made the lost key good again, and named nobody.

**Found by.** A tester of the operator's commands.

**Cause.** [The restore's rule](50-a-lost-key-stayed-valid.md) counted an unused token only if `enroll` had noted it against the very key that the backup has. One that was made before that key joined had no such note.

**Fix.** Every device for which the backup has an unused, unexpired token is in doubt. The note no longer needs the key.

**Test.** `test_a_restore_doubts_a_key_whose_spare_token_was_made_before_it_joined` in `tests/security/test_lost_key.py`. The test before it asserted the same hole for a mislaid token, and now asserts the opposite.

**Cost.** A device that had a token to spare when the backup was taken needs a new one after the restore, even if the spare was never used. `restore` names it.
