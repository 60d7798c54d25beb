# What 5% of hostile devices cost a shared half

These trials were of the second design, whose replicas and clip have been removed: see [what replaced them](one-replica.md).

**The problem.** With a server half of its own, a device could spoil only its own update. Now its activations and gradients go into a step that
others share. The bar: with 5% of devices hostile, no task's held-out loss is 0.04 above that of a night which leaves them out.

The emulator has nine poisons: NaN, a thousand times too large, or made up, each in activations, gradients or factors. A made-up row points
anywhere and is exactly as long as the true one, so that no check of size can catch it. A tenth, `reversed_gradients`, is the same idea with a direction.
`python -m benchmarks.robustness.hostile` runs them all, and the clean night twice: without that second night a cost of 0.02 looks real.

## The result

The next line of Python, 160 devices of 600 examples, real links, nobody slow, one night each, on commit `f6783f5`. Two machines shared the poisons,
and each ran its own two clean nights ([raw](../benchmarks/results/learning/poisons-f6783f5.jsonl)). Clean nights gave 2.526 to 2.541. The rise in held-out loss:

| | NaN | huge | made up | reversed |
| --- | --- | --- | --- | --- |
| activations | -0.012 | +0.003 | +0.017 | |
| gradients | +0.004 | +0.009 | +0.004 | -0.005 |
| factors | -0.019 | +0.003 | -0.004 | |

All ten are within 0.04 and about within the noise, and every audit passed. Nothing of a device that sends NaN or huge gradients is merged. The others
are merged, with their share of a step or a version bounded. These attackers are simple: none adapts to the defences, colludes or plants a backdoor.

## An earlier run, and a false alarm

160 devices of 600 examples on the long-tailed tasks, real links, one night each, on commit `0bb8118`
([raw](../benchmarks/results/learning/poisons-0bb8118.jsonl)). The cost is that of the worst task, against the mean of the clean nights, which differed by 0.02.

| | NaN | huge | made up |
| --- | --- | --- | --- |
| factors | 0.00 | +0.02 | **+0.07** |
| activations | +0.01 | 0.00 | +0.01 |

The run was stopped before the gradients, because the merge had changed. The one miss was on `route`, which had a single hostile device. In that night
the clustering had split `route`'s devices 15, 14 and 3, so the scored cluster had half of the data, and half costs 0.07. Fingerprints are not poisoned, so
this is very likely no effect of the poison. The benchmark now prints the clustering's accuracy beside each cost.
