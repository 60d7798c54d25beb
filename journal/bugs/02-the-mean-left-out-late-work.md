# 02. The published mean left out slow, late and small work

**Open** in part: every step is in its version, but a latecomer may not teach all that it would have on time.

**Showed.** Slow devices that were merged in full got 0 of 64 of their own labels right, against 64 on usual links. So did a late one, and a small second night hardly showed in its release. A tiny step could change no bit of a version.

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

**Still open.** With 120 examples on each of 40 devices, a latecomer's labels end at a loss of 3.3 and none right, where on time all are right. With 320 of its own, the limit is what stops it.
And each latecomer undoes some of the last one's labels. Less cautious directions taught more, and raised the cost of four thieves among 400 from 0.06 to between 0.14 and 6. Without the limit they cost 17.

**Test.** `tests/model/test_replica.py`, and `test_latecomer.py`, where what is open is expected to fail. The audit and check 1h bound what a version withholds of its steps, and `tests/lab/audit/test_broken_systems.py` shows that both catch the old mean.

**Cost.** Thieves in the tail now count, so they cost something: see [the runs](../../benchmarks/results/late-work.md). Ten or more that train together have [more say than they had](83-a-few-thieves-speak-for-a-large-cluster.md),
and then only the release gate stops them. A step of few devices takes a second direction to be worked out. An ordinary night learns no less.
