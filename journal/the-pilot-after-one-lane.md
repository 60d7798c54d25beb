# The pilot after one lane

**The aim** was that a pilot of 400 devices would save nine tenths of its examples 1.5 times as fast as under 0.3.0 (31694c16), at a loss no more than 0.01 worse.
**The speed is missed by far.** On the small model the new step takes 1.9 times as long, and its loss is 0.010 better. On SmolLM2-135M it took 1.08 times as long, in one pair.

## After a budget for waits, and turns

Those figures are of `157a7492`. The same command ran again after [a budget for waits](a-budget-for-waits.md), and after [legs took turns](legs-take-turns.md), each three times in turn with 31694c16 on 32 quiet AMD EPYC cores.
The last column also has [the split server's own HTTP/2](one-host-for-eight.md), [batches of updates](updates-in-batches.md) and [fewer connections](cheap-devices.md), so it does not say what turns gain alone.

| | 31694c16, six runs | The budget, `5690b599` | All, `a38fc86a` |
| --- | --- | --- | --- |
| Half of the examples saved, s | 29.4 to 36.2 | 41.0, 42.8, 40.8 | 37.6, 36.5, 36.3 |
| **Nine tenths saved, s** | **54.4 to 62.8** | **76.0, 83.3, 78.6** | **69.7, 66.4, 66.1** |
| The median quick device has finished, s | 42.5 to 52.9 | 56.3, 60.4, 56.2 | 46.8, 42.6, 43.3 |
| The median slow one, s | 63.5 to 68.3 | 113, 118, 116 | 102, 98, 99 |
| The night, s | 112 to 117 | 178, 192, 182 | 176, 174, 168 |
| Mean held-out loss | 0.613 to 0.618 | 0.611, 0.604, 0.603 | 0.609, 0.611, 0.612 |
| CPU seconds of the split servers | 390 to 414 | 441, 445, 445 | 331, 332, 321 |
| ... of the store; of the coordinators | 86; 61 | 110; 91 | 85; 66 |

**The aim is still missed: it takes 1.16 times as long.** Quick devices finish as soon as they did. Slow ones have a tenth of the examples, so the mark waits for them, and they take 13 passes where they took 5. SmolLM2 has not been timed again.

## The small model, in turn

`benchmarks/speed/pilot_night.py OUT --model src/fleettune/model/small --examples 200` ran three times for each commit, alternately, on 32 quiet AMD EPYC cores.
It has three declared tasks, delayed links, and slow and silent devices. Every run merged 99.6% of the examples, and passed its audit.

| | 31694c16 | 157a7492 |
| --- | --- | --- |
| Half of the examples saved, s | 31.5, 30.5, 30.7 | 47.4, 49.1, 54.0 |
| **Nine tenths saved, s** | **57.1, 55.6, 53.4** | **109.3, 104.9, 105.9** |
| The night, s | 114, 112, 112 | 189, 193, 210 |
| Mean held-out loss | 0.614, 0.618, 0.618 | 0.602, 0.609, 0.609 |
| Passes; late ones | 26,100; 58 | 27,600; 13 |
| CPU seconds of the split servers | 398, 371, 365 | 435, 471, 469 |
| ... of the store; of the coordinators | 81; 60 | 128; 99 |

## SmolLM2-135M, once each

The same script ran with `--heldout 400`, on 32 Xeon cores with a matrix unit, which only the new source uses. Times are from the first device's reading.
The run of 31694c16 was stopped for lack of time before its report, so it has no loss and no audit. Two short tests shared the machine with the new source's run, which was also traced.

| | 31694c16 | The source of 157a7492 |
| --- | --- | --- |
| Half of the examples saved, s | 99 | 101 |
| **Nine tenths saved, s** | **151** | **164** |
| Nine tenths of the devices finished, s | 155 | 189 |
| The night, s; mean held-out loss | unknown | 342; 0.602 |

[Its time](../benchmarks/results/where-the-time-goes/smollm2-400-one-lane.json), up to the 90%, stands here beside [the first table's](where-the-time-goes.md), which is of Zen 5 cores.

| | 0.3.0 | Now |
| --- | --- | --- |
| Engines: computing passes; the optimizer | 38%; 3% | 36%; 3% |
| ... idle, with a gradient still to come | 23% | 17% |
| ... idle, with no pass | 30% | 42% |
| Devices: waiting for a prediction; for a gradient | 42%; 16% | 50%; 14% |

So the night is still bound by waiting. Engines have no pass for two fifths of their time, while devices wait for the next step to take theirs. A step's call takes 1.2 s on average.

## Why

This is reasoned from smaller runs, and was not isolated here. [One lane](one-lane.md) has each step wait for its slow passes, for up to 2 s, which is what teaches slow devices' own labels (2170).
Quick legs may fill that wait with more passes only in a cluster of over 64 legs. The small model's passes take milliseconds, so the wait is nearly the whole step (2304).
The store and the coordinators use about as much CPU a second as before, for a longer night.

## What to try

[A budget for waits](a-budget-for-waits.md) has what came of these.

- Let quick legs take several passes in any cluster, within the bound on one device's share.
- Charge a slow pass's wait to the budget wherever no other passes fill it, so that it opens only some steps.
- Give slow devices a shorter deadline where engines are idle.

Each must keep slow devices' own labels within 3 points of the others', by `benchmarks.robustness.latecomers --case slow`.

## A wrong guess

The study's simulation gave the pilot 29% more, and its prototype 5 to 15%. Both counted the rate in the body of a night whose engines are busy. Neither predicted a loss in the time to nine tenths.
