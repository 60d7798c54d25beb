# 170. A device of two tasks could not fetch a release that it had missed

**Showed.** By reading, and then with scripted devices. A device whose turn had not come, or whose cap was spent, trained its other task. It was then refused the first task's release until that task was next released.

**Found by.** A tester of the core. A tester of the fixes to the operator's commands found it with a real capped device, after a rollback of its other task.

**Cause.** A device may fetch nothing older than it has trained on, and a cluster with no work got no new number. The device also counted what it had only fetched as trained on, so one task's release shut out another's.

**Fix.** At a close, a cluster with no work has its release numbered anew if any device may have had a later version. A device whose cap or full disk puts a download off takes no later number until it has that one.
At first only the cap did so, and a tester showed with real devices that a full disk still shut a release out.

**Failed attempt.** A device counted only what it had trained on. It was then handed a leg's version below one that it had fetched, which breaks promise 2, as two of `tests/promises` showed. That was undone.

**Test.** `test_a_device_that_missed_one_tasks_release_can_fetch_it_after_it_has_trained_another`, `test_a_release_that_the_cap_put_off_is_not_shut_out_by_a_later_number_of_another_task`, `test_nor_is_one_that_a_full_disk_put_off`,
`test_a_number_that_comes_later_in_the_round_waits_too_and_both_are_fetched_in_the_next` and `test_a_fetched_version_counts_as_one_that_the_device_has_had`.

**Cost.** Such a release has several numbers. Devices that have its weights do not fetch them again. While a disk has no room for one task's release, a later one of another task waits too, with a warning each night.
