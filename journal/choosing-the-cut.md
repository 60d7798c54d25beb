# One cut for the fleet, chosen by `plan`

**The problem.** Devices differ twenty-fold in memory, and the user had to guess `recipe.cut`. Split selection could mean a cut for each device, or one well-chosen cut.

## A cut for each device, turned down

A simulation of a night, with the product's halves, codecs, optimizer and merge, gave scanners, tablets and boxes cuts of 1, 3 and 5 of the small model's 6 layers, and 1, 15 and 29 of SmolLM2-135M's 30. The text was lines of Python.
The layers that only some devices run are the *band*. It is either frozen on those devices, or their updates to it are stacked into the version.

| Held-out loss, above one cut's | Small model, each seed | Servers' arithmetic saved | SmolLM2, one run |
| --- | --- | --- | --- |
| Frozen band | +0.030, +0.032, +0.026 | 11% | +0.007, saving 13% |
| Stacked band | +0.026, +0.029, +0.020 | 11% | |
| One cut, leaving out a quarter of the devices | +0.041, +0.030, +0.032 | 24% | |
| C code that only deep devices have: frozen | +0.227, +0.219 | 11% | +0.123 |
| The same, stacked | +0.165, +0.154 | 11% | +0.078 |

So mixed cuts cost about as much as leaving out a quarter of the devices, which saves twice as much, and work that only deep devices have is learnt far worse. Ten variants of scales, codecs and merges all lay between +0.026 and +0.038.
By computation, the most that they could save for 40,000 devices is 14 to 23% of the servers' work at 1B, which is two GPUs of ten, and under 9% at 3B and 8B. Stacking would also write four to nine times the updates.

Depth buys no privacy either. A short search read 82% of SmolLM2's prompt tokens at cut 8, and gradients give the labels away at any cut.

## The rule

A kind can run a cut if its longest example fits its memory, a mean day takes at most half of the window, and that day's bytes fit its cap. `plan` advises the *shallowest* cut that all can run and at which the servers fit the window.
Not the deepest: every further layer slows each device, and so each step, and adds a layer's factors to every leg.

The memory and the plan come from the coordinator's own `Planner`, and the passes and legs from its pacing. `plan` used to repeat the rule for the rank, and called a device unfit that would have halved its batch and trained.

**The projected night stays at `--cut`.** My first version projected the advised cut. But then `plan --servers 10`, in a script that was written for cut 1, would have begun to report a night that its deployment does not have.

**Wide links are advised only where the device can afford them.** At first any uncapped kind with a fast link was. The full plan also runs every backward pass, which is 1.8 times the arithmetic, and a tablet of 10 GFLOP/s then needed 4 h 42 min for a long day.
That figure also showed that one default speed for all kinds was unfair to boxes: they are now assumed to have 10, 30 and 60 GFLOP/s.

## The bytes

`plan` said 371 MB for a scanner's night at 1B, where 457 had been scaled from 240 examples. It took a leg to have 512 examples, where the coordinator plans legs in passes, and a scanner's passes have seven.
It also had an update at the trained rank and not twice that, no columns' means, and no packets' headers. It now asks the coordinator's own functions for passes and legs.

| Training, MB | Measured | `plan` |
| --- | --- | --- |
| A scanner at 1B, 240 examples in two legs | 36.6 | 37.5 |
| Two layers of 1B's width, through the emulator, on the light plan: a scanner with 235 short examples | 15.7 | 15.9 |
| ... a tablet with 314 | 22.8 | 23.3 |
| ... a scanner with 461 | 27.3 | 23.8 |

The last had three legs, and not two. For 3,000 examples at 1B it now says 408 MB. That is under 457 rightly: scaling 240 examples gave the night 25 legs, and it has nine.
Measuring and fetching the morning's adapter come on top, and count against the cap: 59 MB at 1B. In the emulated night they were 15.4 MB, and `plan` says 14.1.
