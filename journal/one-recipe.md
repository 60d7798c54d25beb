# One recipe, for one replica

**The problem.** The [second design](shared-server-half.md) averaged a replica for each split server, and a wide night of real text was worth 26 to 49% of its examples. Its rate had to know
a night's size, a task whose devices each saw one label was not learnt, and a small easy night could diverge. [The recipe](../docs/learning.md) is what replaced it.

Everything here is **simulated**, on the product's own `Replica`, `DeviceHalf` and `Merge`, with the coordinator's rules for passes and legs, twelve depots, and one device in nine slow.
Each figure is one run on the seed that was tuned on, and a rerun differs by about 0.003. Pooled references had one rate each, the one that earlier tuning found. [Every finished run is kept](../benchmarks/results/recipe).

## What it is worth

| | examples | loss | pooled AdamW on half, and on all | data efficiency | aim |
| --- | --- | --- | --- | --- | --- |
| Python | 985,000 | 2.151 | 2.188, 2.119 | 72% | 80% |
| ... with slow devices joining more passes, as they now do, and whole slow steps | | 2.156 | | 69% | |
| ... with no slow device | | 2.139 | | 82% | |
| Prose | 429,000 | 3.353 | 3.388, 3.325 | 74% | 80% |
| Python | 296,000 | 2.268 | 2.342, 2.252 | 88% | |
| Long-tailed `damage` | 300,000 | 0.468 | 0.529, 0.456 | 89% | |
| ... at two thirds of the rate, before the last change | 2.9 million | 0.302 | 0.333, none | about 75%, extrapolated | 70% at 17 million |
| Python over ten nights, before the last change | 985,000 | 2.187 | 2.188, 2.119 | 50% | 90% |
| SmolLM2-135M | 48,000 | 2.129 | 2.184, 2.120 | 91% | 80% |

Efficiency falls with size, so expect less than 75% at 17 million, which was not simulated. Pooled training with this optimizer reached 2.206 on the 296,000: against that the night is worth about 60%.

**What is left.** Slow devices cost ten points: their passes are joined into a few very large, stale steps. Later nights cost more. Their one run had the fault with slow steps that is described below, which cost one night 12 points, and its reruns did not finish.
We suspect that the rest is the nightly start from the mean, which drops the last steps' lead and the optimizer's state: three such starts in one night cost 0.017.
An owner now keeps its replica from night to night, and on the running system [the tenth night](../benchmarks/results/one-replica/ten-nights) is worth 78 to 82%.

## The choices

On 296,000 lines of Python unless it says otherwise. There, 0.01 of loss is 8% of the data.

| | loss | | loss |
| --- | --- | --- | --- |
| **One replica** | **2.268** | Four, averaged every second step, at the better of two rates | 2.296 |
| **Cut 1** | **2.268** | Cut 2 | 2.312 |
| **Rank 32** | **2.268** | Rank 64 (at 985,000: 2.067 against 2.156) | 2.195 |
| **Momentum 0.8** | **2.272** | 0.6; and 0.9 at two thirds of the rate, against 2.268 | 2.294; 2.271 |
| **Rate 0.0015** | **2.268** | 0.001; and 0.0025, against 2.272 | 2.288; 2.290 |
| **The rate falls with the fourth root of the tokens** | **2.268** | With the square root | 2.273 |
| **Blocks of 128 columns**, 25 ms a step | **2.272** | 384, 45 ms | 2.270 |
| **Half of a slow step** (985,000) | **2.151** | All of it | 2.153 |
| No failure | 2.268 | The replica made anew three times | 2.285 |

- **One cut.** Each layer given to the devices learns little, so a fleet of mixed cuts could only lie between the two figures above. Mixed cuts themselves were not simulated.
- **Rank 32 stays the default**, though 64 is worth 1.8 times the data. At 1B it would double a scanner's morning download to 90 MB, and each step's traffic between servers.
- **Whitening is still not confirmed on a real model.** SmolLM2 had 2.150 with blocks of 32 and 2.147 with single columns. So a large adapter gets small blocks: a step takes 0.2 to 0.4 s of a core there, and 0.8 s at 1B.
- The long-tailed task minds a high rate much more than text does: 0.548 at 0.0025, and 0.455 with a momentum of 0.6, against 0.468.
- Steps of many thousands of examples need [a limit on their length](full-night.md#large-steps-ran-too-hot), which came later.

## A pass must not always pull at full length

We meant to scale every pass's gradient to one length, as the simplest bound on a device. On text that costs nothing. But a small fleet's passes hold one example, and then an answer that was nearly
right pulls as hard as one that was wrong, so the model grows certain of its likeliest label. The length is now the pass's error at the head, up to the same bound.

| Labelling, 12,000 examples | even, 120 devices | skewed, 120 | skewed, 12 |
| --- | --- | --- | --- |
| Always the full length | 0.702 | 0.758 | 0.250 |
| **By its error** | **0.214** | **0.211** | **0.194** |
| Not scaled, and so not bounded | | 0.212 | 0.190 |
| The final recipe and the coordinator's legs, with slow devices | 0.240 | 0.243 | 0.208 |

With twelve devices, one slow one with one label had the night's end to itself, and the loss ended at 0.293. Keeping small steps out of the mean brought that to 0.209, and costs text about 0.004.
On the running system that was not enough, since a slow device joins its passes into one as large as a usual step: twelve skewed devices ended 0.06 to 0.08 above even ones.
Keeping steps of few *passes* out of the mean too [brought that under 0.02](../benchmarks/results/one-replica/labels), though two of the three even nights got worse, by 0.013 and 0.025.

## The devices' layers

A device's update is its leg's gradient projected on the directions that it trains, so the stacked sum gives the factors' gradient, whatever the ranks. The same optimizer then steps on it.

| | with slow devices | without |
| --- | --- | --- |
| Frozen | 2.281 | 2.263 |
| At 0.03 of the replica's speed | 2.272 | 2.259 |
| **At 0.1** | **2.268** | |
| At 0.2 | 2.270 | |
| At 0.1, with scanners at rank 4, training one pass in eight | 2.274 | |
| Legs of eight passes, at 0.1 | | 2.251 |
| Legs of eight passes, at 0.2 | 2.281 | |
| Legs of one pass, at 0.5, which no store could carry | | 2.241 |

So the layer now earns about nine points, and fresh gradients would earn about as much again. The limit is their age: a tenth of a night's examples are in open legs at any time.

## Hostile devices, and lasting change

One device in a hundred, against 2.268: sending the same made-up update all night, 2.268; reversing honest updates, 2.270. Those are two attacks, and not a proof of the worst.
Waiting until all others had finished, and then training a wrong label in passes of one example for 1,200 steps, moved the loss from 2.273 to 2.274.
That defence rests on the night's usual step, which a replica that is made anew in the tail does not know.
When all right answers changed, with the rate and the mean of a hundred and first night, the loss on the new ones went from 4.0 to 0.000 in that night.

## Why a small night diverged

We reran the second design's recipe (`e90aad6`) on eight devices of 800 easy examples, with two seeds. Its steps had one length however small the gradient was, a small first night took them 2.5 times as long,
and it published the last one. After the task was learnt, the training loss kept jumping: up to 1.1 and 2.3, and to 0.4 and 1.2 with the devices' layer frozen. Without the longer steps it jumped once, to 1.1. We did not see it reach 5, as the real night had.
Now steps shorten as tokens add up, and a mean is published. Of 100 simulated nights of 2 to 60 devices, none ended worse than it was half way.

## Wrong guesses

- That the first sweep's 50% was the recipe's fault. The simulation sent the prediction's mean row at four bits, where the product uses twelve. That noise alone cost 0.07, and seventy runs.
- That every step should count towards the usual step's size. A slow lane's steps are several times as large, so they made every quick step look small, and shortened it: 2.169 against 2.153 at 985,000.
- That twice the steps must help. With steps of 500 examples in place of 1,000, and the slow lane as often, Python ended at 2.166 against 2.156. The slow lane then takes more of the early night.
- One run with 150 legs reached 2.142, but there the slow devices were most of the legs, and the simulation stepped them as quick ones. It shows nothing.

## The rules in detail

The replica:

1. **A pass's gradient** is scaled to the size of its error at the head, and at most to the root of its examples.
2. **The direction** of a step is Muon's on each factor, with momentum, after the correlations between the gradient's rows, and within blocks of its columns, have been taken out.
3. **The length** is `recipe.rate` times the root of the usual step's scored tokens, over the fourth root of all scored so far, on all nights.
   Each example counts for as many tokens as one of the median device's, so padding gains nothing. A step of over 4,096 tokens is no longer than one of so many,
   a wider model takes shorter steps, and a step smaller than the usual is shortened in proportion.
4. **A slow lane is a replica of its own.** It copies the weights and the optimizer, takes one step without momentum, and half of its change is merged.
   If the others have taken over 2,048 steps since, it is dropped, and its devices take those passes again.
5. **What is published is a running mean** of the weights, which holds less noise than the last step. It covers about the last tenth of a first night, and two thirds of a hundredth.
6. **Every step is in the version that names it**, so a night can end at any time. A quarter of a step enters the mean at once, and nearly all of a night that is small beside the earlier ones.
   The rest is the weights' *lead*, which the mean takes in as later steps come.

A version stores the mean and the lead, as the holders' engines encode them (`model/stored_layer.py`). One with no new steps shares its parent's lead. Optimizers stay in memory from round to round: the replica's at its holders, and the merge's at the owner. A new one of those, or
[a new lineage](../docs/protocol.md#lineages), learns them again in a few dozen steps.

The devices' layers:

1. **A leg** trains as many of the version's directions as the device's memory allows, others in each leg. It adds up its gradients at the version's weights.
   A device that stepped after each pass would teach its layer its own favourite label.
2. **Its update** has twice that rank: the part of the whole matrix's gradient that those directions can follow.
3. **The merge** scales it to the root of its examples, whatever the device sent, stacks updates of all ranks, and projects their product on the version's own factors.
4. **It steps** with the replica's kind of optimizer, at a tenth of the speed. These gradients are a leg old, and a quicker layer oscillates.

`python -m benchmarks.quality.simulation WORKLOAD TASK` runs the recipe without servers.
