# 1725. `task` refused what 0.2.0 had accepted, and no upgrade step said so

**Found by.** A model testing the fix of 1432.

**Showed.** A small fleet had trained damage notes in an unnamed cluster. `task chat FILE`, of wholly other work, was refused.

**Cause.** That cluster's centre was too noisy to tell, so the command asked, as [1432](1432-a-declared-task-leaves-its-side-cluster.md) means it to.

**Fix.** The upgrade step is documented: add `--apart`. The refusal stays, and names that option. An attempt to ask less often is in 1432's file.

**Test.** `test_the_operator_may_declare_a_task_apart_from_a_side_cluster`.
