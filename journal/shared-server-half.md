# Devices share the server half

This describes what [one recipe](one-recipe.md) has replaced, and that code has been removed.

**The problem.** In the first design (`f504c53`) every leg trained a private copy of the whole adapter, and a version was their mean.
A rare fact that one leg in 74 had seen was diluted 74 times, and each version cost the store one server half for every leg, so
there were few versions. On Python source, 3,200 devices with 2.9 million examples ended worse than 30,000 examples trained in one place.
Nobody had noticed, because the made-up tasks were solved after 40,000 examples and "gain" was [a generous measure](data-efficiency.md).

**The choice.** Each split server holds one *replica* of a cluster's server half, steps it on many devices' gradients at once, and
stores one update a cycle. Devices still train their own layers in legs. It landed in `aa795a6`. [The recipe](../docs/learning.md) is
what is left of the options below, and [the results](../benchmarks/results/learning.md) set the two designs side by side.

## In simulation

`benchmarks/search` ran one cluster's night on the product's own halves, with a switch for each choice. It began in commit `92ce146`,
moved to the new kernels in `f3f332d`, last changed in `96bd58e`, and was then removed. [Every run is kept](../benchmarks/results/search). Cells are held-out loss, of
one run each; a second seed differed by 0.07 on `facts` and 0.007 on `code`. `facts` is a Zipf table of 100,000 streets.

| One change at a time | facts: 1M examples, 16 replicas | code: 300,000, 8 replicas |
| --- | --- | --- |
| Start: Muon without momentum, outer momentum 0.7, 10 steps a cycle | 2.502 | 2.783 |
| The first design's optimizer, which scales rows and columns | 2.757 | 2.819 |
| **Inner momentum 0.7** | **2.319** | **2.718** |
| Shampoo in blocks of 64, at a higher rate | 2.409 | 2.745 |
| No outer momentum, at the best rate tried | 3.139 | 2.906 |
| No outer momentum, but the mean doubled | 2.595 | 2.781 |
| **Twice the versions** | **2.404** | **2.764** |
| Half the versions | 2.692 | 2.818 |
| Replicas wait for each version, and do not train meanwhile | 2.449 | 2.772 |
| The devices' mean change taken 4 times, not twice | 2.640 | 2.809 |
| ... 8 times | 3.561 | 3.348 |
| Pooled AdamW on all of the examples | 2.112 | 2.600 |
| Pooled AdamW on half of them | 2.637 | 2.734 |

- **Muon, not Shampoo.** With both tuned on the real shapes, Shampoo was worth 2 to 20% more data and minded a high rate less. It needs four
  times the optimizer's memory and 8 ms more for a step. It is the first thing to try again.
- **Replicas do not wait** for a version. Waiting gained little, and would idle the servers for a quarter of each cycle.
- **Devices train their strongest directions.** Random ones were worth 7% more, but with longer steps as well the night diverged (3.10 against 2.40).
  Freezing the first layer costs pooled training about 17% of its data, so that layer is worth its trouble.

## What the running system added

The simulation had equal replicas, and legs that end together. The real system lost most of its first nights to things that it lacked.

| What we saw | Why | What we did |
| --- | --- | --- |
| At 3,200 devices the loss reached 2.4, and then rose to 3.2 | The last slow devices were alone, so each counted 300 times as much as the others had | The ledger keeps the night's concurrency, and weights stay low as the fleet drains |
| Short nights never cooled down | The rate came with each version, and they had few | A replica counts its own examples between versions |
| Prose was worth 37% | Its 450,000 examples made only some 220 steps of each replica, since nearly all its devices trained at once | Legs are capped by the root of a cluster's examples, and packed onto few replicas |
| Python and C were each worth 22 to 31% | Their clusters were united, since either adapter did most of the other's work | Large clusters get [less allowance](clustering.md) for a union |
| Routes stayed at 0.64, against 0.36 | The task is mostly copying, and too much noise keeps the model from finding that | The peak rate is capped by how far noise can carry a weight in the night |
| SmolLM2 was worth 16% | The rate was divided by the width, and [four bits hurt it](light-plan.md) | It is divided by the root of the width, and raised on a small first night |

A replica's steps in a night, on 416,000 examples of prose, where pooled training on half of them gives 3.405:

| about 220 | 256 | 384 |
| --- | --- | --- |
| 3.437 to 3.458, at three rates | 3.419 to 3.421 | 3.403 to 3.415 |

**That cap costs time.** With it, the normal devices of a fleet of 3,200 finish in about 660 s on 14 split servers that are 58% busy. Without it they took 255 s on 27.
A night has hours, and the data comes once, so we took the learning. `recipe.legs_a_million` sets the trade.

## Kestrel's night at 1B

A scanner takes some 350 steps, nearly all devices train at once, and 24 servers are 8 replicas for each cluster. Simulated on `facts`
with the test model, at 21 steps a cycle, one run each:

| examples | in one step of a replica | loss | pooled examples for that loss | data efficiency |
| --- | --- | --- | --- | --- |
| 3 million | 192 | 1.783 | 1.6 million | 53% |
| 12 million | 800 | 1.300 | 3.1 million | 26% |

Kestrel's clusters have 20 to 60 million examples, so **expect less than 26% there**. The limit is the number of steps. A scanner's speed
fixes them, so more data only makes each step larger, and past some hundreds of examples a larger step learns little more. Fewer
replicas, shorter cycles or a second-order step should help; none was tried in this shape.

## Wrong guesses

- That packing legs onto fewer replicas would be enough for prose. It changed nothing. The number of steps did.
- That more outer momentum is safe with more replicas. With 1 - R^-0.6 prose ended at 3.613, and with 1 - R^-0.35 at 3.437.
- That the devices' layers were too noisy. A third of their rate gave no clear gain.
- That a rate tuned on 320 devices would hold at 3,200. Noise adds up with the root of the steps.
- That seed 41 would stay fresh. We mended what it showed, so it became a tuning seed, and the results say so.
