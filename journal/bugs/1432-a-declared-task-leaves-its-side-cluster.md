# 1432. A declared task leaves its side cluster

**Found by.** A model testing the fix of bug 1260.

**Showed.** `task chat FILE` founded c3 beside the side cluster c2, which did that work. The task trained in both on the next night, and 114 saved examples stayed in c2.

**Cause.** `task` adopts a cluster with a centre within 0.3 of the file, and allows nothing for its blur. In two simulated fleets, a centre of 60 examples lay 0.47 and 0.56 from its own task, and 1.01 and 0.74 from another.

**Tried.** Weighing the file's evidence, as a device does, seldom settles it. Each row has 200 noisy centres of five made-up tasks, and a file of 20 examples of each task.

| The centre's examples | Of its own task: within 0.3, % | Evidence is sure, % | In doubt, % | Of another task: in doubt, % |
| --- | --- | --- | --- | --- |
| 16 | 0 | 0 | 100 | 100 |
| 30 | 0 | 0.5 | 100 | 90 |
| 57 | 0 | 14 | 100 | 32 |
| Two devices' 52 | 0 | 19 | 100 | 20 |
| Two devices' 100 | 88 | 28 | 100 | 8 |
| Four devices' 100 | 100 | | 100 | 2 |

So a small ordinary cluster was missed too.

**Fix.** The command asks. If no centre is near, but one may be so except for its noise, it refuses, and names the cluster and both answers: `fleettune name`, or the new `--apart`. So it does before it brings a retired task back, or imports an adapter. Under `privacy.epsilon` it does not, since no centre is made of examples, and the manual says to name the cluster first.

**Tests.** `test_a_task_is_not_declared_beside_the_side_cluster_that_does_its_work`, and those after it.

**Cost.** The last column is a needless question. A script that declares a task after a small unnamed cluster was founded may need `--apart`, as the page on upgrading says (1725).
Asking only if the file's evidence also leaves a doubt was tried. For three devices' 25 examples, needless questions fell from 43% to 37%, and 0.5% of needed ones were lost, so it was not kept.
