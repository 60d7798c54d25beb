# 270. A rollback that took an earlier one back did not say what it set aside

**Showed.** After nights 1 and 2, a rollback to 1 and night 3, a rollback to 2 set 190 examples aside and printed no count. `--json` gave a negative one.

**Found by.** A tester of the operator's commands.

**Cause.** The command took the difference of the totals, and the 384 examples of night 2 had come back.

**Fix.** It counts the stints that were not set aside before.

**Test.** `test_a_rollback_counts_what_it_sets_aside_though_it_takes_an_earlier_one_back` in `tests/ops/operator/test_after_a_hold.py`.

**Cost.** None.
