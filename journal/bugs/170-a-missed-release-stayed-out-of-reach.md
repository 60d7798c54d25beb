# 170. A device of two tasks could not fetch a release that it had missed

**Showed.** By reading, and then with scripted devices. A device whose turn had not come, or whose cap was spent, trained its other task. It was then refused the first task's release until that task was next released.

**Found by.** A tester of the core. A tester of the fixes to the operator's commands found it with a real capped device, after a rollback of its other task.

**Cause.** A device may fetch nothing older than it has trained on, and a cluster with no work got no new number. The device also counted what it had only fetched as trained on, so one task's release shut out another's.

**Fix.** At a close, a cluster with no work has its release numbered anew if a device that it serves has trained on a later version. A device counts only what it has trained on.

**Test.** `test_a_device_that_missed_one_tasks_release_can_fetch_it_after_it_has_trained_another`, and `test_a_release_that_was_missed_is_fetched_after_a_later_one_of_another_task`.

**Cost.** Such a release has several numbers. Devices that have its weights do not fetch them again.
