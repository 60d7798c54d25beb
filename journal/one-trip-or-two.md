# One trip or two

**The problem.** A step waits while each prediction crosses a device's link and its gradient comes back. At 1B sizes three quarters of all rows then go forward
twice, since their graphs do not fit, and 70% of a stand-in GPU's time is useful. Kestrel's night needs 76% of eight H200s, by projection.
On cores, engines [are idle for half of the time](where-the-time-goes.md) until nine devices in ten have finished.

**The decision.** The loss stays on the device, so a pass keeps two trips. The middle one is made short, passes are fitted to a deadline, lanes go, and engines pull their work.
Two studies on 31694c16 lie behind it, each with a prototype and a simulation. None of their figures is from a GPU, and their cores were shared.

## One trip, which was turned down

A device would upload its labels' rows of the head with its activations. A free engine then takes a pass forward and backward in one job, and never waits.

| Measured on the prototype, one or two runs each | 31694c16 | One trip |
| --- | --- | --- |
| Useful time at 1B sizes, with a stand-in for half an H200 | 72, 71% | 97, 98% |
| SmolLM2-135M, 120 devices: tokens a second an engine, from 5 to 90% of the night's tokens | 348, 328 | 469, 463 |
| The same with 200 devices | 526 | 639 |
| Held-out loss of the small model, with the rows in eight bits | 2.574 | 2.574 |

It is the quickest design that was tried, and it breaks promise 5. A label's row is a fixed public code for its token, so a table turns one upload into the answer.
A curious server [can already work out labels](leakage.md) from a prediction and its gradient, but there no message spells them out by itself.
A second trip that is tiny and exact is no way round this, since such a message is the label's id.

## Two trips, with the waits taken out

| In the order to build it | Useful time at 1B sizes | |
| --- | --- | --- |
| 31694c16 | 70% | measured |
| The prediction goes down as its 8 likeliest tokens and 8 drawn from the rest: 64 bytes for 3,200 | 74% | measured |
| A pass fits a deadline of 0.3 s, by its device's measured turnaround | 78% | measured |
| One lane: slow passes open every step, and backward jobs go first | 90, 91% | measured |
| Engines pull from the oldest step, which closes by tokens | 99%; 80% with one task | simulated |

No part is enough alone. In the simulation, one lane by itself gives 65%, and pulling by itself 46%. Eight-bit graphs and uploading ahead add nothing to the whole.
The price is steps 2.5 times as large as one trip's. A pilot on cores gains only 5 to 15%, and at 200 devices its loss rose by 0.024 in one run, since it had half as many steps.

| The prediction, and its cost in held-out loss | Bytes a token at 1B | Python | Chat |
| --- | --- | --- | --- |
| The mean row in 12 bits, as on 31694c16 | 3,200 | 0 | 0 |
| In 4 bits | 1,088 | 0.050 | 0.096 |
| In 4 bits, with the server adding back its rounding | 1,088 | 0.003 | 0.007 |
| The 32 likeliest tokens | 160 | 0.97 | 0.029 |
| **The 8 likeliest, and 8 drawn** | **64** | **0.003** | **−0.002** |

[As it was built](sixteen-tokens.md), it costs the same. The drawn tokens share the rest's mass, which keeps the gradient unbiased. The server must never fill in the rest itself, or the reply would tend to a label's bare row.

## What else was measured, and lost

Halving the data costs 0.11 in these units.

| | Cost in loss |
| --- | --- |
| 11% of passes through a slow lane | 0.014 |
| One step in 8 four times as large; one in 16 eight times as large | 0.025; 0.08 |
| Gradients that are 1, 2 or 4 steps late | 0.017, 0.04, 0.11 |
| Eight machines that each take 8 local steps; the same with outer momentum | 0.24; 0.14 |
| Steps of the size that 31694c16 would take at Kestrel; of the chosen design's size | 0.121; 0.028 |

Pinning each cluster to its own machines gave 86% in simulation, where sharing them gave 100%, since clusters fill one another's barriers.

## Wrong guesses, and what is not known

- **That busy engines are useful ones.** The stand-in was 98% busy while most rows went forward twice. Count useful time.
- **That the simulation could be trusted on cores.** It was up to 15 points too hopeful, having no tail and no contention.
- A scanner must read about eight rows of the head for each token, from flash, inside the trip. That was not timed on one, nor the choice of the likeliest tokens on a GPU.
- With links that vary more, the simulation has 9% of passes late, and 93% useful time.
