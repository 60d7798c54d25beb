# 83. A few thieves speak for a large cluster

**Open.**

**Showed.** In simulation, thieves among 400 devices trained reversed gradients together after the rest had finished. The figures are rises in held-out loss.

| Thieves, and their steps | Before [bug 2's fix](02-the-mean-left-out-late-work.md) | With it at first | Now |
| --- | --- | --- | --- |
| Eight, of the usual size | 1.0 | 21 | 0.26 |
| Eight, small | 0.03 | 4.3 | 0.27 |
| Twelve, of the usual size | 14 | not run | 34 |
| Twelve, small | 0.04 | not run | 6.2 |

**Cause.** The old mean left small steps out, which lost honest work. Now they count, and sixteen passes are taken for a fair mixture of any cluster.

**Fix.** In part. A step is wholly cautious up to nine passes, where it was up to four. Making every small step cautious brought the last row only to 0.27, and would
shorten the end of every honest night. Bug 2's fix stays: it mends lost work, and a night that is this much worse is for the release gate to hold.

**Test.** `tests/model/test_replica.py`: `test_few_devices_in_the_tail_harm_the_fleet_far_less_than_a_mixture_of_as_many_tokens`, and `test_a_hundredth_of_a_large_cluster_does_not_speak_for_it`, expected to fail.

**Cost.** More steps take a second direction to be worked out. [The runs](../../benchmarks/results/late-work.md) have the learning.
