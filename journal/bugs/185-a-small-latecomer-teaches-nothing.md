# 185. A small latecomer's labels are acknowledged and not taught

**Mended** in 0.2.0, by [company](../company.md). A latecomer of 48 examples got 64 of 64 of its labels right. That a dozen examples of a label may teach little is [a limit](../../docs/learning.md#company). What follows is of 0.1.0.

**Showed.** With real servers and the shipped settings, 40 devices of 120 examples trained four labels. One more had two labels of its own, in a third of its 120. Every night was released. These are its own labels in the adapter that a device fetched, in one night each:

| The device called | Right, of 64 | Loss, 8.5 if untaught |
| --- | --- | --- |
| With the others | 64 | 0.00 |
| When they had nearly finished | 64 | 0.02 |
| After they had finished | 0 | 2.8 |
| The same, on `5f6405f` | 0 | 1.6 |

So lateness is the cause, and the bug is older than bug 2's second fix (`6010382`). The loss is higher since, but two other late nights had 1.8 and 2.6, so one night does not show that the fix made it worse.
[Shorter steps in small clusters](203-one-of-two-devices-undid-the-lesson.md) have no part in it: they begin under 16 devices, and the replica counted 32.

**Found by.** The author of the fix for bug 145.

**Cause.** The latecomer's gradients had a novelty of 2.4 to 6.4, mostly about 3, where 2.5 is like the fleet's and 8 is wholly new. So most of its steps went little further than their share of the night.
That is too short a way, whatever the size of its passes. They held two examples.
Why the novelty is so low was not established. Probably a fleet that has long answered well fills the correlations with its slightest doubts, since they take no account of a gradient's length.

**Fix.** The replica keeps the fleet's usual error, a running geometric mean over its mixed steps. A cautious step with 20 times that counts for three times its novelty, but goes no further on that account than a small pass may:
0.9 usual steps. It shortens by the root of its size, so that passes of one example get there too. Steps that were long already are as they were, and so is a fleet that makes mistakes of its own, since a pass's error is bounded.

With real servers on fresh seeds, that latecomer got 64 of 64 in two runs, at a loss of 0.02. Just before, it got none in two. It also got 64 after 10 devices, and after 100. On the saved replicas of those two nights, latecomers with passes of two got 16 of 16, alone and two in a row, and with passes of eight 15 or 16.
One that has only seven passes got 5 to 7, and the first of three in a row got 29 of 64 with real servers: both are [what is left of bug 2](02-the-mean-left-out-late-work.md).

**Still open.** With real servers, a latecomer of 48 examples got 27 of 64, at a loss of 1.1, and on time it got 64. On the saved replicas, eight such got 7 to 16 of 16 where they had got none, and eight of 24 examples still got none.
Steps of 0.9 however small the pass, or of 1.3, only moved that line: six or five of the eight got all, and none of those with 24. They would give a thief's least pass a whole step, so they were left out.
Nor can such examples be left on their device: whether a lesson was learnt shows only once its passes are in the adapter.

**Failed attempts.** The replica of the real night was saved as the latecomer came, and simulated latecomers then gave what the real one did. These were tried on it, with three latecomers each:

| Attempt | Own labels right, of 16 | Why it was left out |
| --- | --- | --- |
| As it is | 0 | |
| Wholly new from a novelty of 3 | 0 to 9 | Too little |
| Known up to 2, and new from 3 | 9 to 15 | Too little, and reversed gradients have 1 to 3 |
| The share that a well answered pass leaves goes to the next | 0 | No use |
| Passes of 8 or 16 examples | 0 | No use |
| No test of novelty | 16 | It removes the defence of [bug 83](83-a-few-thieves-speak-for-a-large-cluster.md) |
| A step with 20 times the fleet's error is wholly new | 16 | Swapped labels left none of the fleet's |
| Well answered steps count less in the correlations (two latecomers with passes of one, after a simulated fleet) | 16 | The same |
| A step with 20 times the fleet's error counts for three times its novelty | 16 | See below |

The last came nearest. The fleet's error was a running geometric mean over its mixed steps. Swapped labels, whose novelty is 0.7, still did no harm, and **with real servers on a fresh seed the latecomer got 64 of 64**.
But the second of two latecomers with passes of eight then left the first 9 of its 16, which fails `test_the_next_latecomer_teaches_its_own_and_leaves_them`. And after the fleet of the test below, one latecomer of three still got 7.
The fix is this attempt, with a limit on the length that it adds.

Three more were tried on what is left, after two simulated fleets, with passes of one example. None teaches most of the smallest, and those that help the others help a thief too:

| Cautious steps | Latecomers with all their labels: of six with 24 examples | Of three with 48 | The fleet's labels after 24 swapped ones, of 16 |
| --- | --- | --- | --- |
| As they are | 0 | 1 | 16 |
| With momentum | 1 | 1 | 16 |
| Whitened only as a usual step is | 1 | 2 | 12 |
| Two and a half times as long | 0 | 2 | 12 |

**Test.** `tests/model/test_latecomer.py`: `test_so_are_those_of_a_small_latecomer_whose_passes_are_of_one_example`, and in `test_replica.py`, `test_after_a_fleet_that_answers_well_a_lone_mistake_goes_further_unless_it_is_in_what_the_fleet_knows`. A simulated fleet leaves a lesson newer than a real one does, so there it takes passes of one example to show. Nine such latecomers, after three fleets, got 0 to 9 of 16 before the fix. On time, one got 16.
`test_so_are_those_of_a_latecomer_with_a_few_dozen_examples` is expected to fail.

**Cost.** After a fleet that answers well, a thief's small passes in the tail get further too. Swapped labels in passes of two, which had done no harm, left 11 of 16 right on one of those two replicas, as passes of eight did already.
With real servers [such a tail was cut off](145-made-up-labels-spoil-a-tail.md), as was one of a made-up label, and devices got 64 of 64. [The benchmark's thieves](../../benchmarks/results/late-work.md) cost 0.04 or less. A version's `lead` has one more number.
