# Engines that pull

This is the split servers' and the worker's part of [the step with one lane](one-trip-or-two.md). Nothing here ran on a GPU.
Every figure is one run, on six cores of a machine whose load is given. [The raw lines](../benchmarks/results/passes/pulling.jsonl) have the rest.

## The problem

A split server pushed passes to its worker for a window of time, and the worker parted them into products at once, by a guess at the step's size.
So all clusters went forward together and reached their barriers together, and nobody asked whether a graph would fit. At 1B sizes 70% of a stand-in GPU's time was useful.
Each wake-up of a step also looked at every open leg, each leg reserved 9.5 MB, and a pass cost the worker's one thread 0.25 ms. Kestrel has over 20,000 legs open, and 1,650 passes a second.

## What was built

- `split/intake.py` says which passes a step takes: slow ones, then quick legs' first, and further ones while a slow pass is out. Legs tell it when they stir.
- `split/worker/dealer.py` gives a free engine its next product: slow passes, and then the oldest step's. Backward jobs go before both.
- A GPU with other work is given no product whose graph would not fit.
- A leg is charged for its last two passes, and only so many legs upload at once.

## What each change gained

`python -m benchmarks.speed.replayed_night MODEL OUT --window 110`: 1B sizes, a stand-in for half an H200, three tasks, and 600 replaying devices with links. Every audit held.
That stand-in is a sixteenth of Kestrel's machine. So "scaled" means that `sizing.MOST_TOKENS` was set to 62,500, which makes a step as long as one of a million tokens is there.

| | Useful time | Rows recomputed | Tokens a step | Load |
| --- | --- | --- | --- | --- |
| Release 0.3.0, from [another run](fitted-passes.md) | 70% | 77% | 115,000 | |
| Fitted passes, one lane, and backward jobs first (`fa67ab9c`) | 82% | 14% | 76,000 | 31 |
| ... and pulling (`aa323b0d`), with the old prediction | 81% | 25% | 75,000 | 55 |
| ... and the short prediction | 97% | 3% | 90,000 | 35 |
| ... and no graph that does not fit (`de62c5c5`), with patience for untimed devices (`a883df30`); scaled | **98%** | 0 | 62,500 | 41 |
| The short prediction without pulling or those two (`02204529`); scaled | 94% | 3% | 63,000 | 101 |
| One task, with steps as large as 600 devices make them | 89% | 0 | 376,000 | 43 |
| One task; scaled | **53%** | 0 | 64,000 | 203 |
| Three tasks, 800 devices of which a third are slow, as Kestrel's open legs are; scaled, `--window 190 --slow 0.45` | **82%** | 3% | 64,500 | 201 |
| ... with [untimed legs early in their step](../benchmarks/results/passes/untimed-legs-first.diff), which is not in the product | 92% | 3% | 63,000 | 121 |

At loads over 100 the whole test suite shared these cores. At 200 the optimizer took 0.7 s a step, where it takes 0.35. So the last row's gain is partly the load's, and so may be some of the four points between the scaled runs with and without pulling.

**Pulling gained nothing before the short prediction.** It makes products larger, 6,100 tokens for 4,800, and a product waits for its slowest pass. With the old prediction 3% of passes were late, so the graphs fitted worse.

**One task misses its 80% at Kestrel's size.** A GPU is idle for about 1 s in each step: the last product's turnaround or the slow passes', then the optimizer, and no other cluster fills that.
A million tokens are 1.1 s of eight H200s. So 80% needs steps of over 4 million, where [the quota](../docs/learning.md#the-size-of-a-step) stops at one, and larger steps cost loss. Overlapping two steps would make gradients stale, which promise 3 forbids.

**With many slow devices their passes set the length of a step.** A product of 15 passes that are fitted to 1.3 s waited 2.0 s for its last. With the barrier that is as long as the three clusters' quotas together, 3.4 s.
A shorter deadline for slow devices should help, and was not tried. Taking untimed legs early is probably a gain too, but the two runs do not tell it from the load.

The short night flatters in one way. A slow device takes about 50 s to open its leg, which brings its layer of the adapter, so in the usual run slow devices give under 1% of the tokens. In the run with many they gave 4%.

## The head's one thread

`python -m benchmarks.speed.host MODEL --light --examples 4 --gpu-tflops 207 --front-ends 2 --devices 600 --turnaround 0.3 --seconds 20`, with `STAND_IN_OVERLAPS=1 STAND_IN_ISSUE_MS=26`. That is 165 passes a second.

| | Milliseconds a pass | Of a core at Kestrel, projected |
| --- | --- | --- |
| `061b375e` | 0.25 | 42% |
| Pulling, which ends a timer that looked at the GPUs every 2 ms | 0.19 | 31% |
| A split server sends a product's gradients together (`b5024437`) | **0.13** | 21% |

A profile put over half of the second row in waking up, reading and unpickling, once for each gradient. Holding them back costs no time, since no product goes backward before its last gradient.
Passes without futures, and a protocol in place of streams, were planned and then not needed.

## Memory for 20,000 legs

| Option | Against it |
| --- | --- |
| Three of the largest passes for each leg, as before | 200 GB at Kestrel |
| Count only the bytes that are held now, and have uploads wait for room | A leg keeps its last request and reply for repeats. Legs that came in while they held nothing could fill the room with those, and then nobody could upload |
| Go by each ticket's largest pass | A device fits its passes during a leg, so the ticket does not know |
| **Charge a leg for the larger of its last two passes, and give uploads turns** | A pass that grows when the room is full is refused, and its leg may end early |

A new leg is charged for the largest pass, and new legs get three quarters of the room. As many legs may upload at once as used to have slots, so a server with no more legs than that behaves as it did.
`tests/split/test_room.py` works out that a machine of 256 GB holds over 20,000 legs with passes of 640 and 160 positions, which is over four times as many as before. **That many were not run**, and 800 were.

## How many legs a server asks for

`demand.py` is unchanged. Four split servers went from none to 600 legs in 25 s, and to 800 in 45 s. They asked for more until all devices had one.
One doubt is left: a GPU that is given tiny products one after another looks busy. That did not show here, since passes come in bursts.

## On cores

One night each of SmolLM2-135M, with 60 devices of 48 examples in three tasks, on four engines.

| | `061b375e` | `b5024437` |
| --- | --- | --- |
| Seconds until nine tenths were saved | 69 | 76 |
| Seconds until the last slow device had finished | 110 | 150 |
| Rows in a product | 258 | 224 in quick ones, and 65 in slow ones |

**The pilot gains nothing from this.** Until the slow devices have their adapters the two nights run alike. From then on each step waits for a slow pass, 2.0 s in all, and a cluster of up to 64 legs takes only one pass of each quick leg meanwhile.
In the body of the earlier night, engines spent 59% of their time on passes and 19% on the optimizer. Cores that share one product were not tried, nor was anything timed on 32 cores.

## Wrong guesses

- **That the order of steps was the largest gap.** It was the graphs that did not fit, and the short prediction closed most of it.
- **That waiting for room and recomputing cost the same.** They do for an idle engine. But a GPU is dealt its product two jobs ahead, when it still has work and gradients are about to free room.
- **That a device's first pass is rare enough to ignore.** A product has a dozen passes, so one late pass in a hundred holds up a tenth of the products.
