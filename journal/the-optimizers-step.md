# The optimizer's step on a core

**The problem.** On SmolLM2-135M the optimizer took 13% of engines' time, before products became faster on the matrix unit. `benchmarks.speed.optimizer` takes its step as engines do, a layer at a time, with eight engines' sums.

| ms a step, on one core of a busy machine, two runs each | Adding up | Direction | Moving | Preparing | In all |
| --- | --- | --- | --- | --- | --- |
| Before | 54, 55 | 306, 307 | 49, 49 | 22, 23 | 432, 433 |
| **Roots by Newton-Schulz iterations, not by eigenvectors** (46a21e61) | 50, 54 | 232, 251 | 46, 49 | 22, 23 | **350, 376** |
| Also scaling the small products, and not the gradients | 54, 50 | 244, 220 | 48, 45 | 22, 21 | 369, 336 |

**The roots gain 16% of the optimizer, or about 2% of engines' time.** Each step refreshes 460 blocks of 32 columns, and LAPACK took 170 µs for each. The floor under the variances bounds their condition, so the iteration can be stretched, and ends after nine turns.
After 120 steps on badly scaled gradients, the directions differ from the old ones by 0.003% at 135M and 0.012% on the small model, so no night was trained to compare them. The small model's blocks of 128 gain nothing: 46 ms before, and 47 after.

The third row's gain is within the noise, and it squares values that are not yet scaled. It was not kept.

**The limit.** The step has about 450 operations for each of 9.4 million values, which is 80 ms in products of this size, and moves about 800 MB, which is 100 ms for one core. So it is within a factor of two of both together.
Learning the correlations only in every other step would save about 50 ms more. That changes what is learnt, and [a like change once cost a small device its labels](engine-roofline.md), so it was not tried.

## What is left in a product

| ms, with the matrix unit, by `benchmarks.speed.step --profile` | 1,264 rows, in four products | One product of 8 rows |
| --- | --- | --- |
| The adapted matrices | 1,058 | 30 |
| Attention | 287 | 1 |
| The factors' gradients | 281 | 10 |
| Gates, norms and rounding | 311 | 3 |
| The head | 38 | 4 |
| Python and numpy | 119 | 14 |
| In all | 2,095 | 62 |

**A product's fixed cost was not lowered.** Half of it is one core reading 240 MB of weights, at 8 GB a second. Only cores that share a product, each with its part of the weights, would cut that. They [were built later](shared-products.md), and gain only for larger models.
Larger products hide it: with 158, 316, 632 and 1,264 rows, a core did 566, 576, 613 and 638 tokens a second, in one run each. The size of a group, 395 rows here, was left as it is.
