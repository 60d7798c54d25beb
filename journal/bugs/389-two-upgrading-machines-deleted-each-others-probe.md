# 389. Two upgrading machines deleted each other's probe

**Showed.** In an upgrade of three machines that all had the authority, one ended with "no sound copy of restoring.0", and the others waited for it. Nothing was changed.

**Found by.** The whole suite, on a busy machine.

**Cause.** [384's fix](384-an-upgrade-to-a-mistyped-bucket-was-stuck.md) puts, gets and deletes one blob. Every machine uses the same one.

**Fix.** A store that says it is missing has answered, which is all that the get is for.

**Test.** `test_two_machines_may_try_the_blobs_at_once`.
