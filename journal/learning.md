# The first recipe

It was changed for [slow nights](slow-nights.md), and replaced when [devices came to share the server half](shared-server-half.md).

**The problem.** The first recipe (9140201: mean of the legs, outer momentum 0.6, rate 0.005) was fine on the made-up tasks
and poor on real text. On `category`, where each depot's answers are skewed, it reached 44% of the gain; with 24 legs at once,
less than ignoring the prompts.

**The method.** About 1,500 simulated nights on 15 virtual machines, in a scratch simulator with a switch for every idea below; what was
kept is `benchmarks/learning/` in commit `f504c53`. Unless said otherwise: 60 devices of about 200 examples, 11% of them slow, 8 legs at once of 16
steps at batch 8 (so 12 cycles), one seed (a second seed differed by 0.013). Cells are held-out loss. The references here
came from the same simulator with LoRA's alpha at 16; the scorer uses 32, which is a slightly harder bar.

| | genus | category | define | route |
| --- | --- | --- | --- | --- |
| central | 2.268 | 0.693 | 3.651 | 0.008 |
| blind | 3.297 | 0.981 | 3.961 | 0.643 |
| the first recipe | 2.431 | 0.854 | | 0.016 |
| Nesterov, rate 0.01, small cycles scaled down | 2.348 | 0.727 | 3.697 | |
| levelling and stride, no momentum | **2.239** | **0.688** | **3.667** | **0.002** |

## What worked

**Levelling.** A leg settles the few strongest directions (the shape of the answers, its own depot's favourite labels) within its
first steps, and barely starts on the many weak ones that hold the task. Any outer step above 1, momentum included, overshoots the
first and is still too short for the second. So the sum's 16 strongest singular values are brought down to the 16th, and then the
step can be five times longer. With 16 legs at once this took genus from 2.49 to 2.37. The study before the design had found
that flattening the step failed, which is why I tried it late.
Levelling 8 directions gave 2.37, 16 gave 2.31, 24 gave 2.39 (12 legs; the stride was not retuned). My first form had no floor, and would
have erased a lone scanner's update, whose rank is under 16. The second still starved clusters with few cycles, which never settled the
strong directions; so none is now levelled below 0.6 times its mean (8 devices: 3.06 / 1.16 on genus / category, from 3.10 / 1.23; no loss with 60).

**A stride of 12 K / (K + 10) for K legs.** One outer step for all fleet sizes diverged with 2 legs (3.30) where it suited 8 (2.33). This is the usual
law for a growing batch: proportional at first, then flat. K is the effective number of legs, so the night's tail, a few slow devices alone, needs no
rule of its own. With it, Nesterov momentum adds nothing (45 cycles: 1.853 with, 1.847 without), so momentum was removed.

**`b` learns faster than `a`.** A step in `a` changes the matrix in proportion to `b`, which grows all night, and long
nights suffered (1.96, against 1.90 with `a` at half the rate). Rows of `a` of length 1.6 do the same with no change to the optimizer. A rate for each row did no better.

**The rate falls with the square root of the night.** Fourth night of genus: 1.99 with no fall, 1.91 with the fourth root, 1.87 with the square root. It
stops falling at the ninth night; that floor is a guess.

## What did not

Each against its own control, on genus / category.

| idea | control | with it | |
| --- | --- | --- | --- |
| Muon on the factors | 2.431 / 0.854 | 2.426 / 0.908 | a batch of 8 is too noisy to orthogonalize |
| one-sided Shampoo | 2.348 / 0.727 | 2.385 / 0.750 | |
| Shampoo, inputs whitened, merge in that metric | 2.348 / 0.727 | 2.299 / 0.689 | works, but needs covariances on every device; levelling gives as much |
| removing the inputs' mean direction | 2.347 / 0.686 | 2.325 / 0.653 | works; left out to keep a leg plain LoRA under Adam. The next thing to try |
| Adam's first moment | 2.326 / 0.718 | 2.340 / 0.722 | |
| warm-up in each leg | 2.326 / 0.718 | 2.336 / 0.726 | |
| four fresh random directions each cycle | 2.348 / 0.727 | 2.379 / 0.737 | |
| decaying the outer step instead of the rate | 2.348 / 0.727 | 2.406 / 0.791 | |
| weight decay of 2% a version | 2.315 / 0.723 | 2.477 / 0.763 | |
| a stride from the legs' agreement | | 2.36 to 4.3 at 2 legs | it lengthens the step just when it is noise |
| version rank 48, or 24 | 2.315 / 0.718 | 2.318 / 0.718, 2.320 / 0.721 | |
| server rank 24 | 2.315 / 0.718 | 2.272 / 0.675 | works, but costs server time and half as many bytes again |

I had guessed that a better local optimizer would matter most. The outer step did.

## Cycles against legs at once

The data is fixed, so more legs at once, or longer ones, mean fewer cycles. Gain on genus / category / define:

| legs x steps, batch 8 | cycles | gain, % |
| --- | --- | --- |
| 4 x 16 | 24 | 107 / 122 / 104 |
| 8 x 16 | 12 | 103 / 102 / 95 |
| 4 x 32 | 12 | 106 / 114 / 103 |
| 16 x 8 | 12 | 94 / 89 / 79 |
| 32 x 4 | 12 | 80 / 56 / 53 |
| 12 x 16 | 8 | 95 / 91 / 84 |
| 16 x 16 | 6 | 90 / 70 / 73 |
| 24 x 16 | 4 | 81 / 48 / 58 |

What counts is mostly the steps taken one after another, that is, examples for each leg at once: about 1,000 keep the bar, and 1,500 keep it with room.
Short legs buy back only a little, so my first advice, to shorten legs rather than cap them, was too hopeful. Legs of 64 steps need no other rate.

Batch 16 at the same rate lost (2.274 against 2.237), but at a rate of 0.01 it is level (2.243; category 0.685 against 0.664), and
it halves the round trips, so it is the default.

## A barrier against overlapping cycles

With half of the legs landing one version late, mean of three seeds: genus 2.340 against 2.275, category 0.673 against 0.601,
define 3.734 against 3.702. That is nearly what doubling the legs at once costs, and a barrier idles the servers for much less
than half of the time. Not discounting the late legs changed nothing. Overlap is stable, though, which matters to a large fleet that cannot afford the
barrier: with 90% of about 60 legs late for 40 cycles, category reached 0.473.

## On the running cluster

`fleettune emulate` and `fleettune score`, seeds not used for tuning, no link delays, on four cores shared with other work. Many legs
therefore had 4 or 5 steps and landed a version late. One workload of real text, 150 devices, three runs; gain in %:

| | category | define | ending | genus |
| --- | --- | --- | --- | --- |
| batch 8, rate 0.007 (893e025) | 106 | 91 | 83 | 94 |
| **the defaults (476f026)** | 82 | 83 | 85 | 89 |
| the same, late legs discounted by the square root | 100 | 92 | **68** | 102 |

The runs differ in how many legs were late as well as in their settings, so the third was not adopted. It misses the bar on `ending`,
where blind and central are only 0.137 apart, and the defaults may well do so on another run: seven variants of the recipe came within
0.016 of each other there. Made-up tasks, 100 devices, batch 16: damage 100, route with every device slow 96, booking (which devices drifted to in mid-night) 107.
The rare task, repair with 4 devices, scores 285, but only because central barely learns from so few examples: ours gets 28% of
the answers right, central 8%.

At ec5a42b, on quiet virtual machines: 240 devices of real text, on the workload that the [cycles](cycles.md) were tuned on.
Gain in %, three runs of each:

| | category | define | genus | subject |
| --- | --- | --- | --- | --- |
| No link delays, nobody slow | 93, 90, 93 | 86, 85, 88 | 93, 95, 93 | full |
| Real links, 15% of scanners slow, 5% silent | **66, 55, 50** | 81, 78, 76 | 82, 83, 84 | full |

**With real links `category` missed the bar of 75%.** Its answers are skewed by depot, so it suffers most when a version is made from
few devices, as the night's last ones are from the slow. [That guess was part of it](slow-nights.md). The second row had 50 legs at once against 20.

## Limits

- Long nights want a lower rate. With 94 full cycles, dividing it by √(versions / 12) gave 1.698 / 0.461 against 1.771 / 0.519; with 24 cycles a like rule cost
  0.05. A rule like it now acts on the merge. Hundreds of legs at once were not simulated; the most was about 80.
- `ending` gets worse from night to night (3.98 to 4.33 over five). Its corpus has 6,216 sayings and is drawn with replacement, so
  the fleet memorizes it. The four other tasks tried over several nights improved every night.
- All of this was tuned on the small model.

## The first recipe against the baselines

Held-out loss after one simulated night at `0670d4c`, the mean of three seeds, with 12 cycles of 16 steps and batch 8.
The table that the documents then had is of other seeds, so compare rows and not tables. One merge a
night is further behind there, probably because a leg's steps now shorten, which suits its very long legs badly.

| | damage | chat | route | genus | category | define | subject |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Fleettune** | 0.000 | 0.000 | 0.002 | **2.275** | **0.601** | **3.702** | **0.874** |
| Pad and average | 0.000 | 0.000 | 0.002 | 2.366 | 0.707 | 3.729 | 0.978 |
| One adapter for the fleet | 0.000 | 0.000 | 0.097 | 2.678 | 0.941 | 3.784 | 1.444 |
| One merge a night | 0.246 | 0.104 | 0.307 | 2.992 | 1.003 | 4.090 | 1.285 |
| A 10% sample of the devices | 0.000 | 0.016 | 0.162 | 2.962 | 0.869 | 4.059 | 1.597 |
| Fleettune, batch 16, 16 cycles of 8 steps | 0.000 | 0.000 | 0.002 | 2.264 | 0.611 | 3.699 | 0.901 |
| Pad and average, likewise | 0.000 | 0.000 | 0.002 | 2.330 | 0.700 | 3.723 | 0.980 |
