# 923. After the restore of a backup that was three releases old, no night was released

**Showed.** Sound nights stayed `unmeasured` until the operator released one.

**Found by.** A model testing the operator's tools.

**Cause.** Devices had kept the examples of only the last three released nights, and the restore undid those.

**Fix.** That of [bug 762](762-going-back-from-a-rebase-ends-verdicts.md). Keeping 30 rounds' tokens would need no text, but would keep copies of examples for longer than is promised.

**Test.** `test_after_a_restore_the_backups_nights_are_held_back_again_unless_forgotten`, and the restore in `test_a_few_are_kept_out_of_training_through_nights_and_a_wiped_disk`, in `tests/device/test_held_back.py`.

**Cost.** As for that bug.
