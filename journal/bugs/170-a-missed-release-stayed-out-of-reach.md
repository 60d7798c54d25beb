# 170. A device of two tasks could not fetch a release that it had missed

**Showed.** By reading, and then with scripted devices. A device whose turn had not come, or whose cap was spent, trained its other task. It was then refused the first task's release until that task was next released.

**Found by.** A tester of the core. A tester of the fixes to the operator's commands found it with a real capped device, after a rollback of its other task.

**Cause.** A device may fetch nothing older than it has trained on, and a cluster with no work got no new number. The device also counted what it had only fetched as trained on, so one task's release shut out another's.

**Fix.** At a close, a cluster with no work has its release numbered anew if a device that it serves has trained on a later version. A device whose cap puts a download off takes no later number until it has that one.

**Failed attempt.** A device counted only what it had trained on. It was then handed a leg's version below one that it had fetched, which breaks promise 2, as two of `tests/promises` showed. That was undone.

**Still open.** If a full disk puts one download off and the next succeeds, the first is shut out, as a tester showed with real devices. Keeping later numbers waiting after that too was not tried.
`test_nor_is_one_that_a_full_disk_put_off` is expected to fail.

**Test.** `test_a_device_that_missed_one_tasks_release_can_fetch_it_after_it_has_trained_another`, `test_a_release_that_the_cap_put_off_is_not_shut_out_by_a_later_number_of_another_task` and `test_a_fetched_version_counts_as_one_that_the_device_has_had`.

**Cost.** Such a release has several numbers. Devices that have its weights do not fetch them again.
