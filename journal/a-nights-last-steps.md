# A night's last steps

## The problem

A test of a late device failed once in CI, at 21 of 32 right. Run as it is, it gave 32 in eight nights of eight on 0.2.0, and 31 or 32 in eight on `ebd01ef3`.
Accuracy hides how near a night is to failing, so the loss of an answer was taken too. The steps were also replayed without servers, where the weights and the version can be scored apart. There were two faults, both as old as 0.2.0.

## A latecomer's lesson stayed in the lead

Real nights of 0.2.0, on the latecomer's own labels:

| The roll call comes when | Its examples | Nights | Right, of 32 | Loss |
| --- | --- | --- | --- | --- |
| Two of the three others have called | 160 | 8 | 32 | 0.21 to 0.48; on `ebd01ef3`, 0.23 to 0.64 |
| The same, and the third is three steps later | 160 | 3 | 32 | 0.12 to 0.22; **now 0.02**, in two |
| One has called | 160 | 17 | 32 | 0.18 to 0.91 |
| Two have called | 96 | 3 | 18, 24, 32 | 1.3 to 2.1; **now 32 right, at 0.07 and 0.10** |

With a whole roll call the simulated loss is 0.004. The test leaves its devices 0.4 s to call, so a loaded machine has early ones. CI's own figure was never seen again with 160 examples.

Wrong guesses: that the fix of bug 1106 had a part, and that rehearsal for a straggler had faded it. A straggler that has not rehearsed makes the late steps longer.

Simulated losses, with rehearsers at a weight of 0.13, on eleven seeds each:

| The mean | Fresh rehearsers | Each has rehearsed 280 |
| --- | --- | --- |
| As it was | 0.31 to 0.72 | 4.2 to 6.9, with 0 to 18 right |
| Forgets by a step's size, and not by its square | 0.07 to 0.15 | 0.8 to 1.8 |
| Takes in at once a quarter of a *usual* step | 0.04 to 0.08 | 0.12 to 0.37 |
| Both | 0.03 to 0.05 | 0.09 to 0.24 |
| The weights themselves | 0.02 to 0.04 | 0.05 to 0.13 |

**Both were built, but only for what rehearsers' weights take from a step.** Steps are also [shortened on purpose](latecomers.md), against overfitting and late thieves, and those enter the mean as before.

## The last merge

In the same simulation, the fleet's own night often ended badly, though it had a loss of 0.000 just before its last updates were merged. On sixteen seeds:

| The last merge's length | Nights with a wrong answer | Worst loss |
| --- | --- | --- |
| Whole | 8 | 0.572 |
| Half | 0 | 0.001 |
| **A quarter** | 0 | 0.000 |

A quarter leaves a margin for longer legs. Applied to every merge, on 48 devices of Python lines, it took the held-out loss from 3.0925 to 3.0959. So it is applied only where no step may follow.

Not built: a step that goes by the update's true size would trust the device. Paying a step out as later ones come would move a version's lower layers with no update, which the audit forbids.
