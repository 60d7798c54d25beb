# 2120. An undeclared labelling task passes for a declared one

**Found by.** A model measuring declared tasks on public text.

**Showed.** With six of seven public tasks declared, 57% of the seventh's examples passed for one of them, and did not wait. Release 0.3.0 has the same odds.

**Cause.** A device's odds allow for a depot with labels of its own, so other labels of the same length are no clear sign of another task. Only a first census tests for answers in common.

**Fix.** [A declared task keeps the hashes of its answers](../declared-answers.md), and a run that lacks them waits for `status` to ask. A large fleet's clusters test later work against their founders' groups.

**Test.** `test_an_undeclared_labelling_task_waits_beside_like_ones_until_it_is_declared`, and `benchmarks.clusters.declared` on real text.

**Left.** Up to 2% of such examples still pass beside declared tasks, and 3 to 7% beside found ones. Most pass beside a cluster that a small fleet found, or an earlier release made.
