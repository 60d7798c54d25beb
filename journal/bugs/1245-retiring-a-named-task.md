# 1245. `retire` and `status` misled about a task that devices name

**Showed.** `retire` said that its devices would found a new cluster. They waited, and `status` advised declaring the task, which brought the retired adapter back.

**Found by.** A model testing the operator's commands.

**Cause.** Neither message knew of examples that name a retired task.

**Fix.** Both say that those wait, that declaring revives the adapter, and how to get a new one. For a wrong first night there is now also `rollback TASK 0`.

**Test.** `test_retire_and_status_say_that_examples_which_name_a_retired_task_wait`.

**Cost.** None.
