# 02. The published mean left out slow, late and small work

**Mended** in 0.2.0, by [company](../company.md). Late and slow devices train in steps that others fill by rehearsal. What follows is of 0.1.0.

**Showed.** Slow devices that were merged in full got 0 of 64 of their own labels right, against 64 on usual links. So did a late one, and a small second night hardly showed in its release. A tiny step could change no bit of a version.

**Found by.** The review of `850ef65`.

**Cause.** A step entered the mean only as later steps came, and a night's last have none. Steps of few devices were kept out on purpose, as the defence against thieves.

**Fix.** Part of each step enters the mean at once: a quarter of a usual one, nearly all of a small night, and all of a step of few devices. The defence is now in such a step's direction,
which keeps out of the directions in which the fleet's earlier gradients were large (`Muon.cautious_direction`).

What failed, in simulation. The cost is that of one thief among 100 devices, who trains reversed gradients in the tail up to its allowance. The loss is on the labels that only a late device has: 13 if they are not learnt.

| A lone device's step | The thief's cost | The late device's loss |
| --- | --- | --- |
| Kept out of the mean, as it was | 0.00 | 12.9 |
| A quarter enters at once | 0.03 | 9.2 |
| All of it does | 1.05 | 2.2 |
| The same, by an optimizer that has just begun | 4.4 | 0.9 |
| Cautious, by the latest correlations; the device trained a few steps beside the others first | 0.05 | 3.9 |
| Cautious, by correlations that are 25 to 50 steps old, in the same case | 0.01 | 1.8 |

No share of a usual step serves both. The latest correlations hold the newcomer's own gradients, and kept it out of just what it had to teach: a real night ended at 5.0.

Nor is the direction enough. Reversed gradients feed on the harm that they have done, and four thieves among 400 devices cost 17 to 22. Dividing a step by its passes stopped only those that train together.
A budget for all cautious steps would have starved the second honest latecomer. So the limit is on the distance in each direction, and those thieves then cost 0.00 to 0.02 on one seed, and 0.06 on another.

Cautious steps were at first too short: each of three latecomers got half of its labels right, with or without the limit. At 2.5 usual lengths, and not 1.75, each got all.

**The second fix.** A latecomer of 120 examples still got none right. There were four causes.

- Every cautious step was as long, whether it taught something new or repeated what the fleet had said. Now its length goes by how unlike the fleet's its gradient is, which is 10 to 80 for a
  device's own labels and 1 to 3 for the fleet's, reversed or not. What is not new goes [by its share of the night](83-a-few-thieves-speak-for-a-large-cluster.md).
- The direction was too cautious to get there within reach. It is now whitened twice, not three times, has no momentum, and reaches 4 usual steps.
- A device that began in the fleet's last steps stopped once its lesson was learnt in the lead, which nothing would bring into the mean. The last few devices now train the mean itself.
- Nothing spoke for a latecomer once it had gone. Its gradients now enter the correlations, which are settled when the next newcomer comes.

| Own labels right, of 16, in simulation | Before | Now |
| --- | --- | --- |
| The test's latecomer, after 40 devices of 120 examples | 0 | 16 |
| One of 400 examples, after 40 such | 8 | 16 |
| The first of three such, after the other two | 0 | 16 |
| One of 100 examples, after 96 devices of the damage task, and after 384 | 6, 0 | 16, 16 |

Removing the reach failed. It taught every latecomer, but one thief who had every position scored was then new to the fleet, and cost a real night 7.1. Such a thief does no harm up to a point, and then 20 or more.
In simulation that point is a reach of 4 to 4.5 if its passes are of one example, and over 5 otherwise. The test's latecomer needs nearly 4. Measuring the distance along the steps' momentum, or
moving only one factor, left the two as close.

**Still open.** In the test's fleet, which is very sure of its labels, the first of three latecomers ends with 9 of 16. The same three on time get 16 each, so lateness is the cause. Giving a latecomer more weight in the correlations kept its labels, and the later ones then learnt less.
A lesson further off than the reach, or taught in only seven large steps (8 of 16, as before), is still learnt in part.
With real servers, a latecomer of 120 examples after 40 such got none of 64 right in two nights, at losses of 1.8 and 2.6 where they are 8.5 untaught. One of 480 got all, in two. That has [been mended since](185-a-small-latecomer-teaches-nothing.md).

**Test.** `tests/model/test_replica.py`, and `test_latecomer.py`, where what is open is expected to fail. The audit and check 1h bound what a version withholds of its steps, and `tests/lab/audit/test_broken_systems.py` shows that both catch the old mean.
The second fix had the ledger take the replica's word for its lead, so a version that lagged further was no longer seen. It is probed from the weights again (`tests/aggregator/test_stepper.py`).

**Cost.** Thieves in the tail now count, so they cost something: see [the runs](../../benchmarks/results/late-work.md). One that [makes up labels](145-made-up-labels-spoil-a-tail.md) is taught as a latecomer is, until the witnesses cut its tail off.
A step of few devices takes a second direction to be worked out, and a newcomer's first a refresh of all the correlations, which are then stored again.
