# Predicting a night

**The problem.** A buyer asks how many servers a fleet needs before there is any run to measure. A separate model of the system would drift
from the real one, so `fleettune plan` asks the coordinator's own planner for each kind of device, and its own rules for the cycles. The target is
a night's length within 25%.

## The first model

It added up the steps, at 80 GFLOP/s for three quarters of the time, with a floor for the cap on legs. It was 29, 30, 35 and 63% short on four nights.
It looked right on others because errors cancelled: it gave emulated devices the deep cuts of real ones, and it had no tail.

## What it left out

[`schedule.py`](../src/fleettune/capacity/schedule.py) now works out two limits, the cores and the seats, and takes the longer.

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
