# 762. After going back from a rebase, no night was judged

**Showed.** The operator rebased to another model, and restored the rebase's backup. A night of wrong labels was then `unmeasured` and built on, and so was a sound one.

**Found by.** A model testing the operator's tools.

**Cause.** Devices erase their held-back tokens at the first word of another model, and never made them again.

**Fix.** After a restore, a device encodes the held-back examples of the last 30 rounds again, under the present rules for secrets. Those that `forget` has erased stay so.

**Test.** `test_after_a_restore_the_backups_nights_are_held_back_again_unless_forgotten`, and the restore in `test_a_few_are_kept_out_of_training_through_nights_and_a_wiped_disk`, in `tests/device/test_held_back.py`.

**Cost.** It reads those nights' files once more. It needs their text, and to know which they were, which it no longer does once it has trained under the other model. The next night then waits for `release`.
