# 1244. After `rekey`, `adapter` moved to another task

**Showed.** Devices with two tasks had weights newer than the restored backup. Their links went to the other task and stayed: 40 of 40 right answers became 0.

**Found by.** A model testing the operator's commands.

**Cause.** Weights that the ledger did not vouch for were deleted with their links. So was a link that already awaited a release.

**Fix.** The links stay while the task has a release, as after any restore.

**Test.** `test_new_keys_do_not_move_the_link_to_another_task_though_its_weights_must_go`.

**Cost.** None.
