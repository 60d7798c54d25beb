# 254. A number that `rollback` had just printed was "not kept"

**Showed.** `rollback` printed the release's new number, a device joined again, and that number was refused as "not kept".

**Found by.** A tester of the fix for [bug 235](235-a-wiped-device-was-handed-a-lower-number.md).

**Cause.** A release that was given a new number lost its old one, unless that was also a round's last version.

**Fix.** A cluster remembers the latest numbers that its release has shed. `export`, `ask` and `rollback` take them for as long as those weights are kept.

At first only a renumbering was remembered. A tester of that fix was refused yesterday's number once a night had been released, so every change of the release is.

**Test.** `test_the_operator_can_still_name_a_release_by_the_number_that_a_rollback_printed`, and the next.

**Cost.** One more field for each cluster in the ledger, of up to 100 numbers.
