# 48. One device stalls every step, and is never called slow

**Showed.** A device that sent two empty gradients at once, and a sound one late, more than halved its cluster's passes.

**Found by.** The review of `850ef65`.

**Cause.** Any `Backward` with the right stamp counted as a turnaround, and a gradient that never came counted as none.

**Fix.** A pass has one turnaround, which ends with a sound gradient. One that has missed its step counts from then on. Refused calls no longer hold a window open.

**Test.** `test_a_device_that_misses_its_deadline_is_seen_to_be_slow`, in `tests/split/test_idlers.py`.

**Then: a device that dawdles,** by answering just inside the deadline, missing one step in three, or keeping its next pass back. A device is now also slow if it is
among the last eighth of the quick lane, and takes 1.3 times as long as any of the rest. Its turnaround is at least the mean of its last eight but the worst, over
its legs at that server. A window waits only a sixteenth of its length for the last eighth of its passes. `tests/split/test_pace.py`.

Twelve devices that take 0.5 s kept this share of their passes beside one dawdler, on real servers (one run of 25 s each):

| The dawdler | Before | After |
| --- | --- | --- |
| Answers just in time | 0.45 | 1.00 |
| The same, in one step of three | 0.59 | 0.87 |
| Keeps its pass back | 0.51 | 0.97 |
| The same, and misses one step in eight | 0.51 | 0.92 |
| Misses one step in three, and answers its retry at once | 0.72 | 0.74 |

**Cost.** An honest straggler gets the light plan, and what that does to learning was not measured. None did among twelve whose speeds differed by 2.5 times, but two of twelve
alike did in one run on overloaded cores. A device that has recovered takes up to seven passes to show it. Without a dawdler the rate was unchanged; closing the
window at once for the last eighth had cost 12%.

**That rule called honest devices slow, and was mended.** One comparison was enough, and there is one at every step. So a device now gets a strike for each pass after which it
is well behind, loses one for each other, and is slow at five. In a simulation of 60 devices that are alike, these shares were called slow at some time in 100 passes:

| Spread of a turnaround's logarithm | Without the rule | At one comparison | At five strikes |
| --- | --- | --- | --- |
| 0.25 | 0 | 0.17 | 0 |
| 0.4 | 0.02 | 0.65 | 0.02 |
| 0.6 | 0.56 | 0.90 | 0.27 |

A dawdler now has five steps before it is moved, and the worst pattern of up to ten answers makes steps 2.2 times as long, where it was 2.0. The table above that was measured
before this. `test_a_device_that_dawdles_is_called_slow_and_those_whose_times_only_vary_are_not`.

**Open** for a device that hides late answers among instant ones, and where under eight devices share a lane or, for the window, a server. Judging by the second worst of
eight would catch the first, but would call any link slow that has two hiccups. `test_a_device_that_dawdles_does_not_set_the_quick_lanes_pace`.

**Failed attempts.** Both were then tried in a simulation of the lanes' rules, over 100 passes whose turnarounds have a logarithm with a spread of 0.25 or 0.4.
Judging by the second worst cut the hidden dawdler's steps from 1.7 times the usual to 1.2, and called 2% and 9% of 60 alike devices slow, where the rule calls none and 1%.
Judging the last of as few as three cut a small cluster's from 2.9 to 1.3, and called an honest device slow in half of the clusters of four whose speeds differ by up to 2.5 times, against one in thirteen.
A slow device's steps count for half, and are cautious in so small a cluster. So each would trade a slower night for less of honest devices' lessons.

**Then: instant answers hide nothing.** A step waits for the others anyway, so each of the last eight answers but the worst now weighs as much as it took.

| Simulated: 60 alike devices, 100 passes, six seeds | The worst pattern of up to seven answers | (0, 0, 3) | Ever called slow: spread 0.4 | 0.6 | 0.25, and one pass in 50 five times as long |
| --- | --- | --- | --- | --- | --- |
| The mean | 2.19 times | 1.67 | 0.01 | 0.28 | 0.11 |
| No answer counts as quicker than is usual | 1.71 | 1.67 | 0.01 | 0.28 | 0.11 |
| **Weighted by length** | 1.71 | 1.10 | 0.01 | 0.20 | 0.17 |

The last column is the cost. On real servers, twelve devices kept 0.87 of their passes beside such a dawdler, against 0.66 (`benchmarks.robustness.idlers`, one run of 45 s each).
It stays **open** where under eight share a lane: there a dawdler looks like an honest device that is up to three times slower.

**That was tried again with real servers, and failed.** Of four devices, three answered in 0.35 s, and an honest one with labels of its own in 0.85 s. Judging the last of four cut the others' night from 35 s to 22 s.
But that device then got 0 of its 32 labels right, against 32, in three nights each. No server can tell it from a dawdler, so this waits for [bug 1304](1304-a-slow-devices-own-labels-are-not-learnt.md).

**It is now a limit.** Bug 1304 was mended by having a cluster of under eight wait for its slowest device, so a dawdler sets that cluster's pace by design. `test_a_small_cluster_waits_for_a_device_that_dawdles_but_never_for_half_a_minute` holds the bound.

**Then lanes went, and strikes with them** ([one lane](../one-lane.md#what-a-dawdler-costs)). A dawdler looks like an honest slow device, and any lane that spares the others its waits loses that device's labels. So its cost is now bounded and not removed.
`test_a_device_that_dawdles_lengthens_its_clusters_steps_within_bounds`.
