# Predicting a night

**The problem.** A buyer asks how many servers a fleet needs before there is any run to measure. A separate model of the system would drift
from the real one, so `fleettune plan` asks the coordinator's own planner for each kind of device and adds up the answers. It assumes
two numbers: a core's 80 GFLOP/s, and that three quarters of its time is useful. Neither was fitted to the runs below.

```
fleettune plan --scanners 6000 --tablets 1600 --boxes 400 --examples 400 --tokens 42 10 --slow 0 --servers 64 --shared-cores
```

| [Run](../benchmarks/results/many-machines.md) | Predicted, s | Measured, s | Error |
| --- | --- | --- | --- |
| 8 machines, two runs | 265 | 297; 327 | -11%; -19% |
| 32 machines, two runs | 265 | 322; 408 | -18%; **-35%** |
| 128 machines | 265 | 372 | **-29%** |
| The full night | 2,340 | 2,361 | -1% |
| ... until the servers were no longer full | 1,926 | about 1,550 | +24% |
| The rehearsal | 456 | 470 | -3% |

**Two runs miss the target of 25%.** The full night and the rehearsal are weak evidence, since their windows bounded both figures. For the
rehearsal it predicted 93% of the examples, and 86% were merged.

[On one machine](../benchmarks/results/one-machine.md#the-planner) it missed in three cases of four, by 52 to over 66%, and was always too
hopeful. It did not know the cap on a cluster's legs, under which a night takes about 160 steps one after another, however many servers
there are. With that floor added, after seeing those runs, the rows above are unchanged and these become:

| | Predicted, s | Measured, s | Error |
| --- | --- | --- | --- |
| 200 devices, 8 cores | 27 | 33 to 34 | -17 to -22% |
| 200 devices, real links | 87, from 32 | 97 for 91% of the examples | about -20% |
| 320 devices, 32 cores | 14, from 9.5 | 20 | **-30%** |
| 3,200 devices of 100 examples, 32 cores | 50 | 133 | **-63%** |

The last is not explained. The model charges nothing for a device's check-in, handshakes or update, which weigh most when it has so few examples.

On many machines two errors partly cancel. Busy servers are about a quarter faster than assumed. But the model has no tail, which took 50 to 100 s of each short
night, and it assumes that the store and the aggregators keep up. So expect it to be pessimistic about a night of hours and optimistic about one of
minutes. The projection for a 1B model rests on an assumed rate for the GPU, and has been checked against nothing.
