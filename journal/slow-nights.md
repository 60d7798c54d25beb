# Why real links cost learning, and four cures

*The mechanisms here have been removed: see [what replaced them](one-replica.md).*

**The problem.** With real links and slow devices, `category` had gained 50 to 66% in three runs, against a bar of 75%
([the recipe](learning.md)). On another machine the same workload gained 78%, and on new seeds it was `define` that missed, with 68 and 73%.
So no one task was at fault: there was no margin, and each night fell somewhere else.

**The method.** A scratch program replayed a real run's ledger in one process: the same legs, examples, starting versions and
cycles, in half a minute. With the recipe unchanged it ended within 0.03 of the real run, and twice within 0.002. About 500 replays of five nights
followed. Cells are held-out loss, the mean of two to four replays. One replay strays by about 0.015 on category and 0.007 on define, where
0.01 is three points of gain. Each row has its own control, so only differences within a row mean anything.

## What it was not

On one night of category, single replays against 0.579: examples drawn from the whole cluster in place of each device's own gave
0.586, leaving out devices that drift 0.592, and leaving out the slow ones 0.580. So neither skewed depots in a full cycle nor wrong
clustering. With no leg late it was *worse*, 0.673, which pointed at the tail: only the discount for lateness had been restraining it.

## 1. The tail undid the night

Loss after each of one night's last seven versions, the last six made by one or two slow devices with under 100 examples:

    0.591  0.595  0.605  0.619  0.612  0.627  0.642

A lone leg pulls the version to its own depot's favourite answers, and the stride for one leg was still above 1. I had written that
the stride made a rule for the tail needless. Now a cycle is *trusted* by the root of 16 times its share of the night so far, at most 1.

| | category | define |
| --- | --- | --- |
| without, and with, trust in proportion to the share | 0.618, 0.581 | 3.696, 3.702 |
| in proportion, and by the root | 0.573, 0.579 | 3.699, 3.694 |
| the same in a simulated night of 72 full cycles | 0.431, 0.425 | 3.466, 3.450 |

The root also gives a long night the falling step that it was known to want.

## 2. Levelling looked at the wrong strengths

A direction overshoots if it moves the *outputs* much, and a matrix's inputs are far from even: their loudest direction has 15 to 260
times the mean energy. So the merge should know the inputs, which it never sees.

| from where | category | define |
| --- | --- | --- |
| nowhere | 0.579 | 3.719 |
| the task's own text, in the legs and the merge | 0.552 | 3.706 |
| text that the base model writes, in the legs and the merge | 0.555 | 3.700 |
| the same, in the merge alone | 0.565 | 3.706 |
| **the legs' own changes to `a`, in the merge alone** | 0.558 | 3.706 |

The gradient of `a` is a blend of inputs, so every update already carries a sample. That needs no new message and no state. Of its two
uses, choosing the version's rows and judging what to level, the second gave nearly all, and it can only shorten a sum. The first diverged
when pressed harder. Shrinking the loud inputs outright, before levelling, lost (0.610 against 0.588).

## 3. Adam wasted a short leg's examples

A leg on a real link has about six steps and a new optimizer, so Adam's steps were little more than the gradient's signs.

| a step is divided by the running size of | category | define | genus |
| --- | --- | --- | --- |
| each value (Adam; the parent of commit `ee2bc6d`) | 0.597 | 3.703 | 2.192 |
| the whole factor | | 3.710 | |
| each row | | 3.703 | |
| rows times columns (Adafactor) | | 3.684 | |
| **each row, and then each column** | 0.583 | 3.685 | 2.153 |

The last two tie, and only the last has a bound on its step. It keeps next to no state, which nearly halves a seat's factors in memory, and takes 61 µs where Adam
took 87. The price is that a leg is no longer PEFT with a stock optimizer: the tests write this one out in six lines of torch.

## 4. Quick devices counted twice

A box takes 20 steps to a scanner's 6. It moved further, and was weighed by its tokens as well. Weighing by their root took define from
3.706 to 3.691. Shortening a leg's steps after the fourth, with a higher rate, took it from 3.689 to 3.678 and genus from 2.165 to 2.157, and cost
category 0.005. Scaling long legs down in the merge instead lost on both (0.614 / 3.713 against 0.588 / 3.705).

## What else failed

| | |
| --- | --- |
| A stride of 16 K / (K + 10) | as good with 7 legs, but define overshot with 48: 3.71, against 3.66 at the 13 K / (K + 7) that is kept |
| Levelling 30 directions; outer momentum | 0.614 / 3.736 and 0.592 / 3.729, against 0.575 / 3.699 |
| A milder discount for late legs | no change; and 3.77 against 3.69 when they were left out of the divisor too |
| Batch 8 | 3.685 against 3.703, but twice the round trips |
| Fewer legs at once | not tried: it is the known cure, and lengthens the night in proportion |

With only 6 cycles of 48 legs, simulated, define is a little worse than before (3.66 against 3.63) and category better (0.63 against 0.69). That
was before the optimizer changed.

## On the running cluster

240 devices of 200 examples, real links, 15% of scanners slow, 5% silent, on ten cores shared with other work. Gain in %, one
run each, before and after. `subject` was full in all of them.

```
fleettune workload W --devices 240 --examples 200 --nights 1 --text --seed 8801
```

| seed | category | define | genus | the night, s | 80% of devices done, s |
| --- | --- | --- | --- | --- | --- |
| 8801 | 86, **108** | 73, **89** | 96, **100** | 206, 220 | 82, 86 |
| 8802 | 112, **122** | 68, **85** | 81, **99** | 233, 251 | 86, 85 |
| 8803 | 86, **103** | 92, **101** | 89, **100** | 237, 243 | 89, 96 |
| 8804 | 88, **104** | 87, **93** | 91, **101** | 190, 164 | 81, 87 |
| 8804 again | **107** | **89** | **98** | 162 | 91 |

Only 8804 is wholly fresh. The first three were run at two earlier stages, where define's worst was 76% with the first two cures and
74% with three, and that last run, of 8802, was then replayed to tune the fourth. Pacing did not change; the runs were not timed alternately, and the machine's load varied.

One run each, on fresh seeds, with real links:

- **Drift.** 40% of 200 devices left category and genus for define, a new task, in mid-night. 198 of 200 ended in the right cluster, and the
  gains were 81, 96 and 85%.
- **Made-up tasks**, with 30% drifting to a new one and a rare one: the other four ended at a loss of 0.012 or less. `route`, with every device slow,
  gained 92% (91% before). That is thin, and the cause shows in the ledger: its legs are judged slow against the fleet, not against their cluster, so most land late.
- **Four nights**, 120 devices: every task improved every night.

| held-out loss after night | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| category | 0.685 | 0.562 | 0.523 | 0.482 |
| define | 3.778 | 3.679 | 3.615 | 3.569 |
| genus | 2.480 | 2.250 | 2.119 | 2.051 |

`ending`, which the fleet memorizes over several nights, was not run again.
