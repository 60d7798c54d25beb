# An engine with few rows a step

**The problem.** In a small night of SmolLM2-135M, an engine gets about 70 rows a step, in passes of 20. A profile put
a third of such a step in work that does not shrink with the rows. The engine copied and packed 38 MB of factors,
cleared a sum of 38 MB, and for each pass wrote a gradient of 38 MB, measured it and added it.

**The decision.** One engine packs each layer's factors into shared memory (20 MB in all, and 7 ms of one core a step),
and the others read them where they lie. A large model's gradients are formed a factor at a time, in registers, twice:
once for each pass's length, and once to add it at its scale. The first group overwrites the sum.

## What each change gained

Milliseconds a step, on one core of a Zen 5 EPYC. They are medians of 5 to 40 steps, the variants taking turns in one
process. The machine was overloaded, so a difference under 10% is noise. Preparing is not counted.

| | 4 passes of 18 rows | 25 of 20 | 1 of 500 | Small model, 4 of 18 | Small, 4 of 250 |
| --- | --- | --- | --- | --- | --- |
| Before | 136 | 897 | 902 | 12.0 | 40.6 |
| Factors prepared once | 120 | 865 | 819 | 5.6 | 32.2 |
| By factor, through the cache, and no clearing | 110 | 664 | 862 | (5.7) | (35.2) |
| From the registers | **102** | **696** | **851** | **5.3** | **32.8** |

The last gain is within that noise, so its kernels were timed alone. Measuring and adding 20 rows of width 1,536 fell
from 17.0 to 10.4 µs, and 128 rows from 52 to 44.

The small model does not go by factor (the figures in brackets): its whole gradient fits the cache, and its passes are
long. A large model's pass of 500 rows also pays for the second product, 30 ms or 4% of its step. We accept that, so that
no engine needs room for a gradient.

## Where the time goes now

From `python -m benchmarks.speed.step --examples 1 --step 4 --rows 18 --scored 9 --profile`, and the like. The roof is
the arithmetic at 425 billion multiply-adds a second, which a loop of bare int8 dot products reached on that core.

| Milliseconds | 4 of 18 | Roof | 25 of 20 | 1 of 500 | Roof |
| --- | --- | --- | --- | --- | --- |
| The matrices and their factors | 54 | 38 | 369 | 355 | 264 |
| The head, with its softmax | 8 | 5 | 52 | 51 | 33 |
| Passes' lengths | 9 | 1.6 | 47 | 32 | 11 |
| Adding them | 12 | 1.6 | 58 | 33 | 11 |
| Attention, in float32 | 7 | | 40 | 226 | |
| Gates, norms, rounding and codecs | 10 | | 64 | 62 | |
| Python and numpy, with the timers | 13 | | 32 | 23 | |
| All | 113 | 46 | 663 | 783 | 319 |

The matrices run at 70% of the roof at 72 rows and 72% at 500, so one engine does not wait for memory. But it reads
about 280 MB a step, and 28 engines at once would want some 75 GB/s. That was not measured. Python's share is about
0.4 ms a layer, spread over some hundred calls. The gradients are still furthest from their roof, and in long examples
attention is the next thing to mend.

## What failed, or was not built

- **One product for a whole group**, after scaling each pass's thin rows, was ruled out on paper. Its rows would share
  an int8 scale. A pass whose rows nearly cancel is short, so it is scaled up greatly, and its rounding errors, which do
  not cancel, would pass its bound and round its neighbours to zero.
- **Lengths from Gram matrices** were not built. They save arithmetic only below 64 rows. They would have to be of the
  rounded rows, and in float32 they lose a length that cancels.
- **The kernel that works from registers first gained nothing**, and was 40% slower on long passes. GCC kept two copies
  of each sum, and spilled them. Neither `noinline` nor a `do` loop helped. An empty `asm` after the loop did.
- **We guessed that reading the frozen matrices would bind at 70 rows.** It does not.
