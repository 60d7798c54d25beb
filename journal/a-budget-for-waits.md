# A budget for slow devices' waits

**The problem.** Every gradient moves the weights that made it, so a step with a slow pass lasts at least that pass's turnaround, about 1.3 s. A pilot's own steps last 0.3 s.
[One lane](one-lane.md) put slow passes into every step, and [the pilot took 1.9 times as long](the-pilot-after-one-lane.md). The design allows slow devices to delay the others by 10% ([2304](bugs/2304-slow-devices-set-the-pace-of-every-step.md)).

**The decision.** A cluster earns 0.09 s of waiting with each other second. A step takes the slow passes once that pays for the time by which they outlast its quick ones.
Where engines are busy the quick passes last longer anyway, so slow ones are in every step for nothing.

## The cause, measured

100 devices of 200 examples on the small model, on eight cores of a shared machine, one run each.

| | 31694c16 | 48ebc51c |
| --- | --- | --- |
| A scanner's pass, ms: the median; the slowest tenth | 318; 539 | 407; 1,158 |
| Its seconds in passes; its passes | 28; 78 | 47; 79 |
| A box's seconds in passes | 31 | 63 |
| Nine tenths saved, s | 50 | 91 |

The number of passes is the same, and a box on a fast link loses as much as a scanner. So the steps are longer, and nothing else. In simulation, three slow devices among 20 left the others 26% of their passes.

## The options

A night needs its 80 steps to learn, and 80 steps of 1.3 s are 104 s. So either most steps have no slow pass, or there are fewer steps.

| Option | What came of it |
| --- | --- |
| Fill every wait with quick legs' further passes | A quarter of the steps. A version that filled waits nearly for free had a loss of 0.753, against 0.743 for 0.3.0 and 0.738 before |
| A budget alone, with one pass of each leg | Nine tenths were saved after 57 s, and the loss was 0.744. But a device of 0.5 s had a pass only every 5 s, and three seeded fault tests failed on its progress |
| **A budget, and up to three turns while a paid wait lasts** | The same budget buys more waits, and few steps are large |
| Let slow devices set the pace once they are two thirds of those at work | Three stragglers no longer kept 14 slow ones to a pass every 13 s. But the stragglers then took several times as long, which breaks the promise for them. Taken out |
| Take the wait first, and pay afterwards | Dawdlers kept the cluster in debt, and honest slow devices starved. More fault tests failed |

## What each rule is for

Each was added when a seeded test or a night failed without it.

| Rule | Without it |
| --- | --- |
| The owner tells all split servers how long to fill | Only the slow pass's own machine filled, and the others lost 19%. The split servers also had to poll their worker, which is now deleted |
| Further turns count by the mean leg, and not by the last | One leg's second pass made the whole wait look filled |
| The budget is spent only as a step opens | A step's second call, for its quorum, took the slow pass after the quick ones were done |
| Passes of up to 1.4 s go together or not at all | Those of 0.6 s spent the earnings and one of 16 s had the savings, so one of 1.1 s never stepped |
| A third is put by for a very slow pass | [2302](bugs/2302-the-least-slow-device-spent-the-whole-budget.md) |
| A device that was late only twice is tried with the slow ones | A hiccup kept it out for a minute |
| A quick leg's chance delay is not charged | On a busy machine such delays can use up the budget, though it could not have prevented them |
| Slow means 1.4 times the others, and not three times | A dawdler at 2.9 times set every step's length. Lanes had strikes for this |
| A slow leg makes up for the steps that kept it out | Its passes stayed of 2 examples, in one step of 30. It cannot get ahead by this, which [had untaught its labels](one-lane.md) |

## The whole pilot, with the budget as it first was

400 devices of 200 examples on the small model, on 32 quiet cores, three times each in turn. `5690b599` has no [turns](legs-take-turns.md), and a slow device's first leg ran to its end.

| | 31694c16 | [Before](the-pilot-after-one-lane.md), in other runs | `5690b599` |
| --- | --- | --- | --- |
| Half of the examples saved, s | 31.6, 33.7, 30.6 | 47 to 54 | 41.0, 42.8, 40.8 |
| **Nine tenths saved, s** | **55.8, 60.5, 57.1** | 105 to 109 | **76.0, 83.3, 78.6** |
| The night, s | 113 | 189 to 210 | 178 to 192 |
| Mean held-out loss | 0.617 | 0.607 | 0.611, 0.604, 0.603 |
| The median quick device: in its 70 passes; finished, s | 34; 46 | | 43; 56 |
| The median slow device: its passes; finished, s | 5; 66 | | 14; 116 |
| CPU seconds: split servers; the store; coordinators | 410; 85; 61 | | 445; 110; 91 |

**So quick devices still took 22% longer than under 0.3.0, where the budget allows 9%.** The rest was not isolated. The likeliest cause is that each slow device's first pass ever holds a step for a second, since nobody knows yet that it is slow.
There are 14 in a cluster, in a night of 45 s. The ledger knows them from then on, so a longer or a later night should not show this.

## With a stand-in GPU

`benchmarks.speed.replayed_night`, [scaled as before](pulling.md), on `b5907232`. Each is one run, and its audit held.

| Useful time | Before | Now | The aim |
| --- | --- | --- | --- |
| Three tasks, 800 devices of which a third are slow | 82%, at a load of 201 | **93%**, at 75 | 95% |
| One task | 53%, at 203 | **58%**, at 60 | 80% |

Part of each gain may be the load's. Slow devices gave 4% of the first night's tokens, as before. One task stays far from its aim, since nothing fills its barrier.

## Slow devices' own labels

`python -m benchmarks.robustness.latecomers FOLDER --data DATA --case slow`, with [legs that take turns](legs-take-turns.md), one seed. A figure is good to about 5 points.

| % of test questions right | Their own intents: when quick | When slow | The fleet's intents: when quick | When slow |
| --- | --- | --- | --- | --- |
| 4 devices of 300 examples | 70, on earlier code | **93** | 28, likewise | 41 |
| 40 of 100 | 84 | **93** | 76 | 74 |
| 300 of 40 | 86 to 88, on earlier code | **94** | 87, likewise | 86 |

Slow devices now train mostly at the end, beside rehearsal, so later steps do not unteach their labels.

## A slow device's first leg

It is planned before the device is known to be slow. Ending it gets the light plan, and costs 13 s of handshakes, downloads and an upload.
After one pass that saved next to nothing, and one hiccup could end a quick device's leg. Run to its end, it lasted until 80 s, and the 13 s came on top. It now ends after four passes.
The pilot's figure depends on this: slow devices have 10.4% of its examples, so nine tenths cannot be saved before their first updates are. Four was chosen by that arithmetic, and not by runs.
