# 1089. A restore ended a device's finding, though the same night was trained again

**Showed.** A device turned night 2 down, and ran `forget`. After a restore the others trained that night again, and it took the release unmeasured: 40 of 40 right answers became 0.

**Found by.** A model testing the fix of 1026.

**Cause.** That fix took undone weights for undone harm. A restore has their examples trained again.

**Fix.** It is undone. Keeping an older, sound adapter does less harm.

**Test.** `test_a_finding_outlasts_a_restore_after_which_the_same_night_is_trained_again` in `tests/gate/test_mishaps.py`.

**Cost.** 1026 is open again.
