# 1842. A restore straight after an upgrade moved `adapter` to a former task

**Found by.** A model testing the operator's commands.

**Showed.** Under 0.2.0, devices changed from damage notes to chats. A backup was restored before the new release's first round. The damage notes were trained again, and `adapter` went back to that task.

**Cause.** A disk of 0.2.0 has no note of the rows and names that it has seen, so the rows that the restore undid passed for new ones.

**Fix.** A row that a new era has undone is not new, if the device knows its task. The table `undone` already has those.

**Test.** `test_rows_that_a_restore_undoes_name_a_task_on_an_upgraded_disk_only_if_it_knows_of_none`.

**Cost.** None.
