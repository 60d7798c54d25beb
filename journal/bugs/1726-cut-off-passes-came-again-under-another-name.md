# 1726. Under ε, a wiped device's cut-off passes were trained twice under another batch's name

**Found by.** A model testing the fix of bug 1660, which caused it.

**Showed.** The unsaved examples were dropped again as `tuesday.jsonl`. Of 500 examples, 547 moved the replica.

**Cause.** The note of what was at risk had only names.

**Fix.** It has the examples' digests too.

**Test.** `test_under_epsilon_a_wipe_in_mid_leg_parks_only_the_batches_that_the_lost_disk_had`.

**Cost.** As in bug 1660.
