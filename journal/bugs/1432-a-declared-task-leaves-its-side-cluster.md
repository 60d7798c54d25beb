# 1432. A declared task leaves its side cluster

**Found by.** A model testing the fix of bug 1260.

**Showed.** `task chat FILE` founded c3 beside the side cluster c2, which did that work. The task trained in both on the next night, and 114 saved examples stayed in c2.

**Cause.** `task` adopts a cluster with a centre within 0.3 of the file, and allows nothing for its blur. In two simulated fleets, a centre of 60 examples lay 0.47 and 0.56 from its own task, and 1.01 and 0.74 from another.

**Open.** No fix was tried. A wider distance is a tuned threshold, and adopting the wrong cluster gives a task another's adapter. Weighing the file's evidence, as a device does, is left to try. Meanwhile, `fleettune name c2 chat` first.

**Test.** `test_a_declared_task_adopts_the_side_cluster_that_does_its_work`, expected to fail unless the cluster is named first.
