# 1922. A name that a full disk had cut short revoked another device

**Found by.** A model testing the latest fixes of the operator's commands.

**Showed.** `revoked.txt` was ten bytes short of a block on a full disk. `revoke scanner-12` left `scanner-1` in it, and a later restore revoked that device for good.

**Cause.** A line that could not be written whole was left as it was.

**Fix.** The file is cut back to its former size, under a lock. A power cut in the middle of that one write could still leave a part.

**Test.** `test_a_revoked_name_that_does_not_fit_leaves_no_part_that_is_another_devices`.

**Cost.** None.
