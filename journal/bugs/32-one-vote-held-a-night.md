# 32. One vote held a night

**Showed.** One device held a night against 255, or with `held_back = 0`, and its examples were set aside.

**Found by.** The review of `850ef65`.

**Cause.** A group of examples needed no quorum, and reports were judged even with the gate off.

**Fix.** A group counts only if half of the devices that were heard have some of it. With `held_back = 0` no report is awaited or
judged.

**Test.** `tests/coordinator/test_witnesses.py`: `test_one_device_is_not_the_whole_of_tonights_examples` and
`test_with_held_back_0_no_report_holds_a_night`.

**Cost.** None.

**A hole in that fix.** A cluster that was first released on one device had one witness, whose report set aside the work of any
number of newcomers. Such a night is now `unmeasured`, and one `fleettune release` makes witnesses of them all:
`test_the_one_device_that_a_cluster_began_with_does_not_set_aside_the_work_of_many`.
