# 132. A retirement gave devices their former task's adapter

**Showed.** Devices took up a new task. When its cluster was retired within a week, as one does to join the halves of a task, they were at once given the adapter of the task that they had left.

**Found by.** Someone who attacked the gate's fixes.

**Cause.** Every retirement was taken for that of a cluster founded by [wrong labels](27-wrong-labels-founded-a-cluster.md), whose devices should go back.

**Fix.** They go back only if the cluster took them from another without being [plainly a new task](127-a-new-task-came-a-night-late.md). Otherwise they keep what they have.

**Test.** `test_retiring_a_new_tasks_cluster_does_not_send_its_devices_back_to_their_former_tasks_adapter`.

**Cost.** A field in `Review`. A true task that could not be told from spoilt work still sends its devices back, until their next cluster's verdict.
