# Legs take turns

**The problem.** In a pilot's cluster of 130, every leg was in every step. So a step began by waiting for all to get their last reply and send their next pass, which is a round trip.
Passes had two or three examples, and each pass and each leg has a fixed cost.

**The decision.** Passes are twice as large, and a step closes at about half of the legs. So steps keep their size, and one half uploads while the other is in a step. It is one constant and one line of the quota.

## What it gains

`benchmarks/speed/pilot_night.py OUT --model src/fleettune/model/small --examples 200 --devices 120 --tasks chat=1` is one cluster of the pilot.
These are single runs on eight cores of a machine whose load was 70 to 80, so the times are rough.

| | 31694c16 | [The budget](a-budget-for-waits.md), as it first was | ... and turns | ... and the budget as it is |
| --- | --- | --- | --- | --- |
| The median scanner finished, s | 67 | 59 | 48 | 53 |
| Nine tenths saved, s | 74 | 85 | 79 | 77 |
| The night, s | 123 | 185 | 182 | 171 |
| Passes | 8,122 | 8,261 | 4,273 | 4,322 |
| Held-out loss | 0.521 | 0.529 | 0.536 | 0.526 |

A fifth run with turns had a loss of 0.532. So turns cost nothing that these runs can show, and the loss is about 0.01 worse than 0.3.0's one run.

**The aim of 1.5 times is missed here.** Quick devices finish 1.3 times as soon, but they have under nine tenths of the examples. The rest waits for slow devices' fourth passes, and for devices that were silent for 20 s.
Under 0.3.0 slow devices stepped beside the others all the time, with passes of 30 examples. That needed weights which were not those that a gradient had met.

## Not built

| Option | Why not |
| --- | --- |
| Send the next activations with the gradient | It saves the same round trip, but puts the upload inside the turnaround, for which a GPU holds the graph |
| Take whatever is waiting, with no quota | Boxes would be in twice as many steps as scanners, and finish early |
| One pass of each leg in a step, always | It was written, and is shorter. But further turns are what make slow devices' waits affordable |
| A device times its round trip before its first ticket | A slow one would have the light plan at once, and its first pass would be in the budget. This is the next thing to try |

## Orders that name only what has changed

`python -m benchmarks.control_plane.open_legs`: 20,000 open legs and 800 passes a step, with a real owner and made-up workers. One run each.

| | Microseconds for each open leg | A step, ms | An order, KB |
| --- | --- | --- | --- |
| 31694c16, by an earlier measurement | 6 | | |
| Every order names every leg | 2.0 | 61 | 294 |
| The owner compares each leg with what it last sent | 1.9 | 62 | 13 |
| **The owner notes each leg as it changes** | **1.0** | **44** | **13** |

We had guessed that encoding was the cost. It is the walk over the legs, so comparing gained nothing.
A list of changes need not survive a lost order: a server that did not answer the last one is sent all its legs, and it refuses changes to an order that it has not had.
Each split server still walks its own legs once a step. So many legs have not been open on real servers with this code.
