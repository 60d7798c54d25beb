# Where a night's time goes

**The problem.** Before the step is changed, we need to know whether the night is bound by computing, by waiting or by its tail.

**The answer is waiting, and then the tail.** Until nine devices in ten have finished, engines are idle for half of their time, while devices spend 58 to 77% of theirs waiting for those engines.
Disks and networks hold up almost nothing. At 40,000 devices the last tenth are those with the most examples, of every kind, and not the slow ones.

The main job is Kestrel's fleet on a 1B model and eight GPUs. **No GPU could be had, so that job has not run.** These are the two largest nights that could: the whole fleet on the small model, and a real model on one machine.
Both ran on release 0.3.0 (31694c16), once each, with the shipped settings, real device processes, delayed links, and 15% of scanners ten times slower.

## The question for many machines

One machine holds about a thousand devices with a day's examples, and Kestrel has 40,000.
**At that size, how far is the night from its limit, and is the gap in computing, in waiting or in the tail?**
Their memory needs 50 machines of 32 GB. A night of SmolLM2 on one quiet machine came first, and could not say what thousands of open legs do to a step.

## The table

| | Kestrel's fleet, the small model | 400 devices, SmolLM2-135M |
| --- | --- | --- |
| Machines | 78 virtual ones of 8 Zen 4 cores: 50 for devices, 21 for 126 engines, 7 for the rest | One of 32 Zen 5 cores, with 28 engines |
| Merged | 116.0 million examples, 3.38 billion tokens | 37,078 examples, 1.05 million tokens |
| **The night** | **2,949 s**, closed by hand with 1.2% untrained | **205 s** |
| The limit of the engines' arithmetic | 490 s | 21 s |
| The limit of the slowest device's link | at least 1,090 s | 130 s |
| The night over the larger limit | 2.7 or more | 1.6 |
| **Seconds until half, 90% and the last of the devices had** | | |
| ... read their examples | 145, 248, 359 | 3, 5, 6 |
| ... got a ticket | 196, 291, 450 | 5, 7, 11 |
| ... had their last update acknowledged | 1,490, 2,330, 2,992 | 96, 119, 232 |
| **The long tail**, from 90% to the close | **620 s**, with 671 devices still training | **85 s** |
| The verdict, after the close | 33 s | 26 s |
| **A normal device's requests: median, slowest 1%** | | |
| A pass | 7.9 s, 41 s | 1.3 s, 4.2 s |
| A check-in | 0.7 s, 50 s | 0.3 s, 3.1 s |
| An acknowledgement | 1.6 s, 11 s | 0.6 s, 1.5 s |
| **Engines' time, up to the 90%** | | |
| Computing passes; the optimizer | 39%; under 0.1% | 38%; 3% |
| In a job, and waiting for a core | 12% | 6% |
| Idle, with a gradient still to come | 30% | 23% |
| Idle, with no pass | 19% | 30% |
| **Unfinished devices' time, up to the 90%** | | |
| Computing | 0.1% | 0.5% |
| Sending, or slowed | 5% | 16% |
| Waiting for a prediction; for a gradient | 71%; 6% | 42%; 16% |
| Waiting for a receipt; for an acknowledgement | 3%; 1% | 8%; 3% |
| Reading their files, or waiting for a turn | 15% | 14% |
| **Machines' cores, up to the 90%**: computing, in the kernel, waiting for a disk, taken by the host, idle | | |
| Those with engines | 42, 9, 0, 11, 38% | 47, 12, 1, 3, 37%, of all but the devices' own computing |
| Those with devices | 17, 10, 0, 7, 66% | |
| The store's | 16, 19, 1, 18, 46% | |
| The aggregators' | 10, 8, 0, 12, 70% | |
| MB a second that a machine sends; writes | Engines 39; 0. The store 92; 10 | 152, on loopback; 106 |
| **Why the last tenth were last** | More work: 5,400 examples, where the mean is 3,000. Only 9% were slow, and 6% had gone silent | Slower links: 29 of 40 were slow, and 6 had gone silent |
| The audit | No breach in 179,101 updates | No breach in 1,165 |

The last acknowledgements come after the close: they are the silent devices' updates, which were carried into the next round.

## How it was counted

```sh
fleettune workload W --devices 40000 --examples 3000 --seed 6602 --window 4200 --silent 0.02 --heldout 500 --shard I/50
fleettune workload W --devices 400 --examples 96 --seed 6601 --window 1200 --declare --heldout 400
python -m benchmarks.speed.machine_time TIMES fleettune emulate W --out RUN --no-capture ...    # on each machine
python -m benchmarks.speed.phases W RUN engines=TIMES/seconds.npz ...
```

[The results](../benchmarks/results/where-the-time-goes) have every figure. Both nights were traced, which costs each call a few microseconds.

- **The engines' limit** is the merged tokens, times `server_flops` (6.4 and 488 million a token), over the engines' roof in eight bits. That is 425 billion multiply-adds a second on [a Zen 5](engine-roofline.md).
  For the Zen 4 it is taken as 176, four times the float32 rate that those cores gave, and was not measured. Text that examples share is counted for each, so the true limit is up to a quarter lower.
- **A link's limit** is the bytes that a device moved in its legs, over its slowed rate. It leaves out round trips, and the large fleet's slowest device may not have finished.
- **The counters first left out time at a low priority**, at which emulated devices run. For the large fleet it is taken here as what the others leave of eight cores, and the results' shares for devices' machines lack it.
- The virtual machines' traffic costs them processor time, and their hosts took 4 to 29% of each engine machine's cores.

## What follows from it

1. **Change how they coordinate.** In the large night 36,770 legs were open at once, and a step took 2.5 s. A pass took three steps' time, nearly all of it before its prediction, while engines stood idle.
   [Engines that pull, and a short middle trip](one-trip-or-two.md), address both kinds of idleness. If they took all of it, these nights' bodies would be about twice as quick.
2. **Then give devices with more work more passes.** Every kind of device spent the same 1,240 s in legs for its 3,000 examples, though a box's bytes need 1 s and a slow scanner's 190.
   So 174 boxes were among the last tenth, and the rate fell from 66,000 examples a second to 3,000. The step's design does not address this by itself, unless a quick leg may take several passes in a step.
3. **Then the engines' own rate.** While they compute, they run at about half of the roof on the small model, and at 40% on SmolLM2.

The control plane did not jam at this size: no server ended, and the slowest acknowledgement took 20 s.

## Wrong guesses

- **That 72 engines would do**, since [an earlier design](full-night.md) had needed 94. They gave 35,000 examples a second, with their machines 85 to 93% taken, so the night would not have fitted its window. It was stopped after seven minutes, and begun again with 126.
  With those, a server core merges 8,462 tokens a second, where that design merged 15,476 on other machines. The two were not timed in turn.
- **That the tail would be slow scanners**, as it is in a pilot. They are 11% of the fleet, and were 9% of its last tenth.
- **That reading is free.** A device needs 1.6 s of a core for its 3,000 examples, so 800 on one machine need three minutes. Real devices each have their own.
