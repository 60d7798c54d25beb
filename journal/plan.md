# Predicting a night

The fitted model that most of this entry describes has been removed (it is in commit `87836a3`); [four plain limits](#four-plain-limits) and [a likely length](#a-likely-length) replace it.

**The problem.** A buyer asks how many servers a fleet needs before there is any run to measure. A separate model of the system would drift
from the real one, so `fleettune plan` asks the coordinator's own planner for each kind of device, and its own rules for the cycles. The target is
a night's length within 25%.

## The first model

It added up the steps, at 80 GFLOP/s for three quarters of the time, with a floor for the cap on legs. It was 29, 30, 35 and 63% short on four nights.
It looked right on others because errors cancelled: it gave emulated devices the deep cuts of real ones, and it had no tail.

## What it left out

`schedule.py` then worked out two limits, the cores and the seats, and takes the longer.

| Added | From |
| --- | --- |
| A leg's own time: eight round trips, the version, the update, the store's writes | The protocol, and the time of an acknowledgement |
| At a barrier, the wait for the last step, the last update and the merge | The rules, and the time of a merge |
| The half-empty first legs, last cycle and last batch | The rules |
| On shared cores: a device's arithmetic at half a server's rate, a cost for each leg, and one for waking | Each role's processor seconds |
| **The speed of the cores**, with `--like REPORT` | Any short night on them |

The constants are rounded costs of those parts, and none was adjusted to a night's length. But I chose what to add while looking at nights, so only later ones are evidence.

## The check

My first attempt was within 25% on only six of nine new nights, with a seventh on the line, and was short on all but one. I then added the store's writes and
the first and last cycles. That made it eight of the nine; the other, 1,600 devices without link delays on eight machines, is 29% short. It also made two
earlier nights worse: 800 devices of 60 examples are 25% long, and a night of 20 s on 32 cores is 49% long. Then the model was frozen, and these were run:

| Devices x examples | Cores | Measured, s | First model | Now, at 80 GFLOP/s | **Now, with `--like`** |
| --- | --- | --- | --- | --- | --- |
| 250 x 160, real links | 6 | 132 | -27% | -1% | -7% |
| 60 x 500, real links | 6 | 124 | -24% | -2% | -7% |
| 180 x 120, real links, slow and silent devices | 6 | 232 | -12% | +6% | +3% |
| 700 x 110, real links, silent devices | 6 | 143 | -37% | -6% | -13% |
| 200 x 250, no link delays | 6 | 48 | -2% | +22% | -20% |
| 1,200 x 90, no link delays | 6 | 137 | -28% | +2% | **-30%** |
| [2,000 x 400](../benchmarks/results/many-machines.md), nine runs | 16 | 227 to 268 | -1 to +17% | +19 to **+41%** | -8 to +8% |
| 8,000 x 400, three runs | 64 | 247 to 314 | -16 to +7% | +2 to **+29%** | -22 to -1% |
| 32,000 x 400 | 256 | 278 | -5% | +15% | -12% |

```
fleettune plan --scanners 6000 --tablets 1600 --boxes 400 --examples 400 --tokens 42 10 --slow 0 \
    --servers 64 --shared-cores --store-mb-s 12 --like benchmarks/results/8-machines/summary-1b.json
```

The report was never the night's own: for the first six rows it was of 100 devices on the same cores, which were part of a busy machine.

**With `--like`, 18 of 19 are within 25%. Without it only 11 are, where the first model has 16.** Our cores ran from 44 to over 120 GFLOP/s, and no
default can be within 25% of both. The default stays at 80, which asks for too many servers on quick cores.

It still assumes that the store, the aggregators and the coordinators keep up, and that all machines are alike. It has not been checked on a night of
hours, or on servers that share no cores with devices. The projection for a 1B model rests on an assumed rate for the GPU, and has been checked against nothing.

## With a shared server half

The sections above are of the first design. Now a leg stores only its device's layers, and each replica stores an update every cycle, so the
barrier's terms are gone. The plan has four limits: the cores, the slots, the cap on a cluster's legs, and the slowest device. It asks the split
server's own pool for the slots that fit in memory, and counts a second forward pass for graphs that do not. It used to print 420 MB/s of
writes beside a limit of 50 and say nothing; now each limit that cannot be kept gets a warning.

These nights ran on a busy machine, with cores to spare for the devices, and were planned with `--workload W --servers N` and no `--like`.
[The raw figures](../benchmarks/results/plan.jsonl) have each kind's bytes.

| Workload | Servers | Measured, s | When first compared | Now | A scanner's bytes, now |
| --- | --- | --- | --- | --- | --- |
| `--devices 100 --examples 300` | 2 | 113 | -24% | -24% | -13% |
| `--easy --devices 60 --examples 1200 --no-links --slow 0 --silent 0` | 2 | 76 | +93% | +28% | -7% |
| `--devices 240 --examples 200 --instruction long --slow 0 --silent 0` | 3 | 66 | +23% | +21% | -12% |
| `--text --devices 80 --examples 500 --silent 0` | 2 | 187 | -1% | -2% | -34% |
| `--devices 200 --examples 900 --slow 0 --silent 0` | 2 | 160 | +4% | +1% | +3% |
| `--code --devices 150 --examples 500` | 3 | 276 | +13% | +12% | +34% |
| `--easy --devices 300 --examples 250 --no-links --slow 0 --silent 0` | 2 | 77 | +62% | +26% | -11% |
| `--devices 40 --examples 1500 --instruction none --slow 0 --silent 0` | 1 | 103 | +85% | +16% | -10% |
| `--devices 120 --examples 600 --instruction long` | 2 | 274 | +17% | +17% | +34% |
| `--devices 60 --examples 1000 --slow 0` | 2 | 182 |  | +27% | -3% |
| `--devices 160 --examples 250` | 2 | 184 |  | +5% | -5% |
| `--easy --devices 150 --examples 400 --no-links --slow 0 --silent 0` | 1 | 114 |  | +28% | -6% |
| `--text --devices 120 --examples 400 --slow 0 --silent 0` | 2 | 115 |  | -18% | -46% |

The first nine showed three mistakes. I charged a server for its cycles, which a measured rate already holds. I held a quick device to the usual
pace even after the others had finished. And the default of 100 GFLOP/s came from a half-idle server, where busy ones ran at 127 to 141.

**Only the last rows, with an empty cell, came after the model was frozen. They are all within 30%, but not all within 25%.** A server with a full queue is busier
than the 85% that is assumed, which errs towards too many servers. A scanner's bytes are out by up to a half on these short nights, and a slow
one's are always too low. The plan leaves out a slow device's first leg, which is not yet on the light plan, trials of other clusters'
versions, and steps that are sent again. `--shared-cores`, large fleets, other models and GPUs have not been checked on this design.

## Four plain limits

The model above was a second description of the night: 700 lines and some 20 constants, which imported the coordinator's planner, its rules for
cycles and the split server's pool, and had to be refitted after each change to them. Twice it was frozen, and twice it then missed its 25%.
What a buyer needs from it is less: how many servers, and what will give out first.

So `plan` now gives four lower bounds, each one division of work by a rate, and names the largest. It claims no night's length: a real night
is longer by its start, its tail and any waiting that two near-equal limits cause. It lists every input that was left at its default as assumed, since
the error in those (our cores ran from 44 to 141 GFLOP/s) was always greater than the model's own. `--like` still takes the servers' rate from a real night.

`--workload` and `--shared-cores` went too. They served only to fit the model to emulations, where devices share the servers' cores.
One figure is held to a measurement by a test: a scanner's bytes at 1B widths, against the 562 MB that was scaled from a real leg. Since [predictions are 16 tokens](sixteen-tokens.md), that is 457 MB.

## A likely length

The limits say what gives out first, and a buyer still asks how long the night takes. `length.py` now answers in one formula, on top of the passes and legs that [the coordinator's own rules give](choosing-the-cut.md#the-bytes):

> a start + √(the busiest device's own time² + the servers' time²) + a wait for each leg, and then the slow devices' own time

The nights ran on two cores of a machine with a load of 45 to 90, with one core that computes. Each was projected with `--like` from another night of its model.

**Options.** Adding the two times, where a device is in every step, was 43% long on SmolLM2: one device's link works while the server computes for the others. The root of the squares has no cases, and was within 20% of the first five.

**Slow devices** were 44% long when I paced them like the rest. They fall behind, and then take their largest passes, mostly after the others have finished.

**The first check failed.** With the formula frozen, three new nights were out by **+71%**, −3% and +19%. The miss was a SmolLM2 pilot. I had charged small passes for the cost of short nights, since on the small model that fitted.
But the pilot's passes were as small as those of the night that gave the rate. What differed was the steps: the optimizer costs SmolLM2 0.68 s of a core for each, which was over half of the short night's CPU time, and under half of the pilot's.
A report now has its passes and steps, and `--like` scales all three costs together. That also mended the servers' limit, which had been above the measured night.

| Nights that it is now fitted to | Measured, s | Projected |
| --- | --- | --- |
| Small model, 6 devices | 31 | +1% |
| ... 20, two of them slow | 90 | −25% |
| ... 70, whose processes filled both cores | 117 | −28% |
| ... 14, on source code | 86 | −2% |
| ... 28, some slow | 126 | +16% |
| SmolLM2, 10 devices and two tasks | 59 | −7% |
| ... 12 and one task | 95 | +13% |

It was then frozen again, and `benchmarks.deployment.plan_check` ran three more:

| Night | Measured | Its length | Tokens | Devices' bytes |
| --- | --- | --- | --- | --- |
| SmolLM2-135M, 15 devices and three tasks | 121 s | −14% | +10% | +2% |
| The small model, 12 devices on lines of Python | 144 s | −20% | −7% | −9% |
| The small model, 22 devices, some of them slow | 156 s | −19% | +6% | −18% |

All are within 25%, in one run, and all three lengths are short. Devices, the store and the engine shared the two cores, which `plan` does not know of.

Tokens are mostly 4 to 10% over, since `plan` also counts the examples that devices hold back.

**Coordinators and aggregators** are counted from measured costs: 7.4 ms for a device's first call and 30 ms for a leg, and 10 ms and 20 ms a megabyte for an update. No night has checked those counts.
