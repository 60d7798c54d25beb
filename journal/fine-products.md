# Fine products for Qwen 3.5

**The problem.** On the tests' random Qwen 3.5, at the published epsilon of 1e-6, the gradient in int8 was 21 to 32% off PEFT's, against a bound of 10%. [The first answer](mixers.md#a-random-qwen-35-magnifies-rounding) was to give the test's model an epsilon of 0.02.
That changed the test and not the product. With other adapters than the one that was tried, it was up to 53% off, and 88% with AVX2.

## Why

A head that forgets quickly reads about one value times the product of a query and a key, which is often near zero. Its norm then divides by that. The hundredth of the heads' outputs with the largest gradients had 45 to 57% of the gradient's square.
To find which rounding matters, everything ran in float32, and noise of int8's size (0.9%) was added in one place:

| Noise in | The gradient's error, three layers | Four layers |
| --- | --- | --- |
| Every backward product | 1.8% | 2.3% |
| Every forward product | 14% | 33% |
| Only `in_proj_qkv`, forward | 12% | 19% |
| All others, forward | 9% | 20% |

So no kernel is wrong. The backward pass is linear in the gradient and is harmless, and the forward pass moves the point at which a steep gradient is taken. **I had guessed that exact queries and keys would do.** They would not: any error in the stream reaches the next layer's queries and keys.

## The options

Errors are over five adapters in each of four orders of layers, against float32.

| Forward products | With AMX or VNNI | With AVX2 | Their cost over int8's |
| --- | --- | --- | --- |
| int8 | 14 to 53% | 22 to 88% | 1 |
| Each side as int8 plus a remainder in int8, with the factors in int8 | 3 to 29% | 5 to 25% | 3 |
| **The same, with the factors in float32** | **2.2 to 3.9%** | **3.9 to 5.7%** | 3 |
| float32. Not built | | | 3.5 with VNNI, 7 with AMX, and twice the bytes |
| int16. Not built | | | 2 with VNNI, but the matrix unit has none, and it needs a second set of kernels |

The winner is `kernels/fine_int8.py`. It needed one kernel of 15 lines, which gives what rounding loses. Every model with a Gated DeltaNet gets it, on devices too. The family's row has the published epsilon again, and a test holds four layers to the same bound on every build.

## What it costs

`benchmarks.speed.families`, on one core with AMX of a very busy machine. Both ran at once on neighbouring cores, each in turn with its own PEFT.

| Positions a second, the range of three turns | int8 | Fine | Over PEFT in bfloat16 |
| --- | --- | --- | --- |
| Qwen 3.5 0.8B | 287 to 327 | 234 to 253 | 2.67, now 2.03 |
| Qwen 3.5 4B | 122 to 139 | 82 to 87 | 2.39, now 1.68 |

The packed matrices take half as much again on disk and in the page cache.

## Whether a trained model needs it is not known

The published weights could not be had. So a Qwen 3.5 and a Llama of four layers and width 128 were trained from transformers' own start, on Python's library. The errors are over five batches.

| Steps of 768 tokens | Llama, int8 | Qwen 3.5, int8 | Qwen 3.5, fine |
| --- | --- | --- | --- |
| 0 | 2.2 to 2.6% | 2.6 to 2.8% | 1.0 to 1.3% |
| 200 | 1.6 to 2.5% | 2.0 to 2.3% | 1.4 to 1.6% |
| 400 | 2.2 to 3.3% | 2.2 to 3.3% | 1.6 to 1.7% |

**That model is no more sensitive than Llama.** So the tests' weights, which are five times as large and at random, may be a worse case than any published one. But 24 layers trained on trillions of tokens may also have the heads that this one lacks, and a slower night is the lesser fault.
Whoever has the weights should compare `Int8` and `FineInt8` on them by `loss_and_gradient` in tests/support/passes.py, and delete the second if the first is within the bound.

Two other roundings remain. Activations cross the wire in 8 or 4 bits at the cut, and a GPU computes in bfloat16, as PEFT's users do.
