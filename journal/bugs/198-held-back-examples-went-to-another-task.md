# 198. After a restart, held-back examples went to another task's cluster

**Mended** by [an identity for each example](../example-identity.md). Each cluster has its own held-back rows, chosen at its first leg of the night. Test: `test_a_task_that_turns_up_after_a_restart_in_mid_round_has_examples_held_back`. What follows is of release 0.1.0.

**Showed.** Devices of two tasks were restarted in mid-round, and one line had been appended to the older file. Each cluster was measured on the other's examples, both were held, and all 5,379 examples of the night were set aside.
A second task's lines that turned up during a restart did the same to their cluster. And lines that had waited for a cluster left it `unmeasured` on the night that they trained.

**Found by.** A tester of the clients.

**Cause.** Held-back examples were tied to positions in the queue of the reading that chose them. A later reading gave those positions to other lines.
Those whose run was not trained that night were dropped.

**Fix.** They are tied to the digests of up to 16 lines beside them, and go to the cluster that trains those, on whichever night it does. Nothing has to be moved when lines are put off.

**Then: a task that turned up after the restart had none,** since a device chose once a night. Now, if its queue has grown since it chose, the runs that have none are given what is left of `held_back`.
That is something whenever the first choice was from under 150 examples.

**No fix** where nothing is left. Each way to find one more breaks a promise:

- Choosing again in full was tried. The second task then had its examples, but the device held back 16, and the test that allows 8 failed.
- Giving back some of the first task's would train examples that were reported as held back, whose lines the application may have deleted by then.
- Leaving the second task for the next round would leave usable examples untrained in an open one.
- Keeping one of the eight in reserve would cost every busy device an eighth of its evidence each night, and the next restart would find the reserve spent.

**Test.** `tests/device/test_placing.py::test_held_back_examples_stay_their_own_tasks_over_a_restart_in_mid_round`, and
`tests/device/test_strays.py::test_a_task_that_was_put_off_is_measured_on_its_own_examples_alone`, the case of a night later.
`test_what_turns_up_after_a_restart_has_what_is_left_of_the_nights_eight`. `test_a_task_that_turns_up_after_a_restart_in_mid_round_has_examples_held_back` is expected to fail.

**Cost.** `held-back.json` has `neighbours` in place of `run`, and is rewritten up to 16 times more for each run. It also has `queue_end`, and a reading that finds a late task is made twice.
A late task for which nothing is left is judged on earlier nights' examples alone, or is `unmeasured` if it has none.
