# Data efficiency, and tasks that can show it

**The problem.** A night of 3,200 devices learnt less from real text than a hundredth of its data did in one place, and no figure
showed it. The made-up tasks were solved after 40,000 examples and the real ones were small. *Gain* measured from a model trained on
shuffled prompts to one trained on the pooled data; since loss falls with the logarithm of the data, most of that gap is closed by a
small share of it. So gain is gone, and `fleettune score` gives the pooled examples that a night was worth.

All figures are held-out loss in nats a token on the small model, from one run each. The sweeps used 2,000 or 3,000 held-out examples.

## Tasks whose loss keeps falling

If entry *r* of a table is used in proportion to 1/*r*, every doubling of the data makes an equal share of the traffic learnable, and the
loss falls in a line with the logarithm of the size. Each task looks up two such tables of 200,000 entries. A table is a hash, not an
array, so 2.9 million examples take 40 core-seconds to write and every fleet size sees the same world.

**My first answers were too hard** (commit `71f4436`). Each ended in one of 64 rare words, for more nats an example. But a frozen head of width 128 can hardly
raise 64 arbitrary words above the other 4,032, and the first 60,000 examples went on that. Results on such a plateau depend on the optimizer
far more than on the data. Nats an example on `damage`, at the best rate tried:

| The answer ends in | Guessing by frequency | AdamW, 16,000 | Muon, 16,000 | AdamW, 64,000 |
| --- | --- | --- | --- | --- |
| one of 64 rare words | 8.32 | 9.72 | 8.55 | 7.90 |
| two digits | 8.76 | 7.54 | 7.47 | 6.00 |
| **one of 8 common words** | 6.24 | 5.48 | 5.49 | 4.48 |

Digits do as well, and cost more tokens.

Pooled loss on the data of 320 devices of 900 examples ([raw](../benchmarks/results/learning/pooled-curves.txt)), each at its best rate:

| Task | Examples | 1/16 | 1/8 | 1/4 | 1/2 | all |
| --- | --- | --- | --- | --- | --- | --- |
| `damage` | 136,645 | 0.863 | 0.774 | 0.691 | 0.610 | 0.530 |
| `chat` | 86,073 | 0.692 | 0.622 | 0.555 | 0.496 | 0.440 |
| `route` | 61,785 | 0.784 | 0.713 | 0.650 | 0.575 | 0.510 |
| `python` | 163,650 | 2.875 | 2.753 | 2.631 | 2.520 | 2.421 |
| `c` | 72,157 | 2.761 | 2.598 | 2.447 | 2.301 | 2.171 |
| `prose` | 48,684 | 3.946 | 3.854 | 3.759 | 3.667 | 3.581 |

On another seed and 3,200 devices, `damage` fell from 0.558 at 88,000 examples to 0.499, 0.439 and 0.388 at 707,000; `chat` reached 0.325 at 423,000, and
`route` 0.379 at 297,000, each still falling by 0.04 or more a doubling. **Nothing larger was trained.** That loss still falls at 10 million is a
projection: entries beyond the 20,000th are a quarter of the traffic, and are hardly seen before then, but the adapter's capacity may give out first.

In the table a doubling is worth 0.06 to 0.16, and two like nights of 160 devices differed by 0.02. So one night's efficiency is good to about a fifth.

## A reference that is hard to beat

A weak reference flatters the fleet, so each choice went to the lower loss. On `python`, at a rate of 0.004 unless said:

| Change | 16,000 examples | 64,000 | `damage`, 64,000 |
| --- | --- | --- | --- |
| The first guess: rows of `a` of length 1, betas 0.9 and 0.99, a batch of √n / 4 | 2.840 | | |
| ... rows of length 0.5, near PEFT's default | 2.873 | | |
| ... **rows of length 2** | 2.817 | 2.580 | 0.664 |
| ... ... and **betas 0.8 and 0.95** | | 2.582 | 0.640 |
| ... ... ... with a batch of √n / 2 | | | 0.655 |
| ... ... ... with **a batch of √n / 8** | | **2.557** | **0.618** (rate 0.002) |
| ... ... ... decaying only in the second half | | 2.572 | |
| ... ... ... with Muon | | | 0.617 |
| The first guess with weight decay of 0.1, not 0.01 | 2.847 | | |
| The first guess at 0.008, and at 0.016 | 2.823, 3.283 | | |
| The first guess with Muon, at 0.008 | 2.785 | | |

- I expected the batch to matter little. Halving it was worth a fifth of a doubling of the data on `python` and a third on `damage`. A
  still smaller one was not tried, and would leave too little of a step to share between cores.
- Twice the best rate can cost 0.46, and half of it costs under 0.1. So tuning needs both neighbours, and a fixed rate will not do.
- Rates lie a factor of 2 apart, so the best one may miss the true best by a little. That, and the batch, err in the fleet's favour.
- **Muon is ahead of AdamW at the same batch**, by 0.02 to 0.04. A fleet that uses Muon can pass 100% of the AdamW reference and still
  waste data, so `--optimizer muon` is there to compare like with like.

## The cost

PEFT trained about 3,000 tokens a core-second, so one pass over 1.4 million examples would take four core-hours. The references run on the
product's kernels, with no torch: about 18,000 in 16 bits, as the figures here were made. The kernels have since gone to int8, which moved two
references by 0.003, one each way. The price is independence: a fault in the kernels would now hide in both sides.
So a test trains the same reference with PEFT and torch's AdamW, and the two agree to 0.001 in float32 and to 0.02 when rounded. Held-out loss is
always computed in float32.

Every worker keeps the whole adapter and takes the same step on the summed gradient, which needs one barrier a step and no parameter server.
Sizes are trained from small to large, because the small ones cost little, give the next its rate, and show where to stop.

## The references in detail

A reference is one shuffled pass over 1, 1/2, 1/4, ... of a task's usable examples, of all nights. It trains every projection of
every layer with AdamW, clipping, a warm-up and a linear decay, in batches of an eighth of the root of its size. Its rate is
doubled and halved until both neighbours are worse, so a run that diverges is never the reference. It shares the product's kernels,
which a test holds to PEFT, and none of its recipe. `score` also prints the figure against a second
reference, which has the fleet's own optimizer in AdamW's place, in batches four times as large. The first says what the fleet is worth
to someone who would otherwise train as usual, and the second what training apart costs. `--optimizer` chooses one of them.

- **Depots differ.** A depot takes 70% of its look-ups from its own part of each table, or all its lines from its own packages.
  With `--depots 1` devices do not differ.
- **Prompts begin with a fixed instruction**, as an application builds them. `--instruction none` leaves it out, and
  `--instruction long` makes it half of each example. `--code` has none unless asked.
