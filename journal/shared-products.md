# Cores that share a product

**The problem.** A pilot's steps are small. On SmolLM2-1.7B with 20 devices, most engines idled while a few each read 3.2 GB of matrices for some 30 rows. On SmolLM2-135M a product cost 60 ms however few its rows.

**The outcome.** Where a layer has over 16 million weights, as from 0.8B up, busy engines borrow the idle ones' cores, and a small product takes under half as long on three. At 135M that lost, and is not done. The matrix unit's products gain 2 to 32%. **The fixed cost at 135M is as it was, and so is the optimizer's.**

Every figure is from four virtual cores of a Xeon with AMX, on a machine whose load was 45 to 90 on 32 cores. Other work often ran on those four. Nothing here has run on a quiet machine, or on more cores.

## The roofs

| One core, in a bare loop | Rate |
| --- | --- |
| The matrix unit with its loads, as it usually ran | 500 to 550 billion multiply-adds a second |
| The same in rare moments, probably while the core's other thread was idle | 2,300 |
| The vector unit, with VNNI | 290 |
| Reading from memory; with prefetching, in small or huge pages | 6 to 7 GB a second; 8 to 9 |
| Reading from the third cache | 20 |

So one core needs 30 ms to read the 240 MB of a product at 135M, and 400 ms at 1.7B. Only more cores, or fewer bits, lower that.
At 135M and 384 rows the matrices took 470 ms against a roof of 160. In a night on four cores the optimizer had 21% of engines' time at 135M, and 16% at 1.7B.

## Sharing

| Design | Verdict |
| --- | --- |
| Engines that each keep some columns of every matrix | Not built. Every product would wait for every engine, and one that dies would spoil them all |
| OpenMP | Not built. Its barrier waits for threads that have no core |
| Python's threads | Not built. Waking one costs about as much as a narrow product |
| **Helper threads that claim parts of a kernel** | 73 lines. The caller takes parts too, and waits only for those that a helper has begun |

Products and gradients are parted by columns, attention by key heads, and the rest by rows. Replies have the same bits on any number of cores. The first version's did not: a narrower tile fused another addition, so parts are now whole tiles.
The head writes into one shared byte how many cores a busy engine may use, and each kernel reads it. So a step's last product gains cores as the others end.

| Milliseconds for one product, both ways, in turn | 1 core | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| 1.7B, 48 rows | 632, 723, 641 | 401, 415 | 304 | 355, 358, 356 |
| 135M, 8 rows | 66 | 48 | | 51 |
| 135M, 96 rows | 191, 187, 179 | 140, 130 | 141 | 133, 124, 118 |
| 135M, 384 rows | 690 | 491 | | 439 |

The fourth core gains nothing, probably since other work had it. At 1.7B a second core cost 13% more processor time, and at 135M 35%. These were timed only with AMX. Every x86 build has the parts, and a test holds each to its bits.

The dealer also joins small passes, to 12 rows for each core that the model can use, if each product then still gets two cores. That number is reasoned from the roofs, and was not tuned. The nights have both changes, which were not timed apart.

| A night of Banking77 on four cores, seconds, in turn | Each engine alone | Sharing |
| --- | --- | --- |
| 1.7B, 3 devices, 150 examples | 36.2, 34.5 | **25.1, 31.8** |
| 135M, 20 devices, 800 examples | **30.1, 28.9** | 32.8, 34.6 |

**I had expected 135M to gain too.** But on four cores an idle engine's core is running devices, front ends and the store, which the helpers then hold up. So a model gets one core for each 8 million weights in a layer, and 135M gets one.
With 32 cores, of which 44% idled in [the pilot](the-pilot-after-one-lane.md), two may win. `WEIGHTS_A_CORE = 1_500_000` in `split/worker/idle_cores.py` tries that.

## The matrix unit

Two fifths of a narrow product were the vector unit's: scaling the sums, and adding the factors' product. In a bare loop the two units run side by side, so each square is now finished while the next is summed. A last square of up to 16 rows takes half the work.

| Billions of multiply-adds a second, the range of three runs in turn | Before | Now | A bound: nothing is finished |
| --- | --- | --- | --- |
| 40 rows, 576 to 1,536 | 138 to 168 | 169 to 216 | 244 to 253 |
| 384 rows, the same | 214 to 253 | 239 to 283 | 438 to 479 |
| 100 rows, 2,048 to 8,192 | 233 to 287 | 250 to 324 | 357 to 397 |
| 316 rows, the same | 291 to 355 | 309 to 363 | 431 to 466 |

With 384 rows from 1,536 to 576, one run of three was 7% slower. Copying twice as much of the operand, plain loads, and prefetching another square's output gained nothing. Finishing still has about 250 scalar instructions for 64 dot products, which is the next thing to mend.

| `benchmarks.speed.families`, five turns, positions a second | Engine | PEFT, bfloat16 | Ratio | [Earlier](families.md#speed) |
| --- | --- | --- | --- | --- |
| Llama 3.2 1B | 382 to 493 | 152 to 181 | 2.80 | 2.2 to 2.8 |
| Ministral 3 3B | 218 to 258 | 93 to 108 | 2.40 | 1.93 |
| OLMo 3 7B | 132 to 171 | 57 to 68 | 2.41 | 1.97 |
| LFM2-1.2B | 343 to 479 | 163 to 205 | 2.39 | 1.8 to 2.2 |

All are now over twice PEFT. **Much of that rise is the load**, which slowed PEFT more than us: at these widths the change itself gains 2 to 19%. Qwen 3.5 4B [has fallen under it](fine-products.md#what-it-costs).

## Two smaller changes

- **The head's mean row is in int8 again**, for the pooled reference and the half codec, without any new C. The shortlist gives the likeliest words, whose rows stay in float32, and a second sweep adds the rest.
  At 135M an answer takes 420 to 630 µs with AMX and 570 to 730 with VNNI, where float32 took 1,680 to 2,010. The AVX2 build takes 1,460 to 1,750, beside a float32 that had AVX-512. It was once 250 µs, with two products and not three.
- **A device reads a short pass's rows of the head together.** That reading was 28% of the time that devices spent in Python. With 8, 32 and 128 answers, the gradient at the head takes 1.2, 2.6 and 9.7 ms, where it took 2.0, 3.0 and 11.1.

## Whole nights: both aims are missed

Each is one run on the four cores, at different loads, and so only a sign.

| SmolLM2-1.7B, 20 devices, 800 of Banking77's questions | 31694c16 | Now |
| --- | --- | --- |
| Tokens merged; seconds | 14,629; 235 | 13,867; 126 |
| Tokens a second | 62 | 110, or **1.8 times** |
| Processor seconds of the split servers; of all | 639; 858 | 341; 461 |

Most of that is the matrix unit, since 20 devices leave no engine of four idle. The new night held back more examples. Neither adapter was judged on the test questions.

With one declared task at 135M and 40 devices, a night merged 867 tokens a second, while it still had helpers. Flower with compiled PEFT in bfloat16 trained 473, on a workload that was four fifths that task. That is **1.8 times**, or 2.3 by our processor time, where the aim is 4.
Four times would leave 2.1 ms of a core for each token. An engine's passes alone take about 1.5, the optimizer and the front ends 1.0, and the other roles and the devices 1.1.

**The optimizer was profiled and left.** A layer at 135M takes 13 ms: about 3 are memory, 3 are products, and the rest is some 30 passes of numpy. On paper, fusing them saves a sixth, which is 3% of engines' time. The C has 1,294 of its 1,300 lines, so no kernel can take them over.

## For a quiet machine

```sh
export OMP_NUM_THREADS=1
python -m benchmarks.speed.step --model SMOLLM2_1_7B --examples 2 --step 4 --rows 24 --scored 6 --cores 1 --cores 2 --cores 4 --cores 8 --build vnni   # and amx, avx2
taskset -c 0 python -m benchmarks.speed.families --turns 5
make bench BENCH="real real-flower --model SMOLLM2_135M --seed 7731"
python -m benchmarks.quality.against_peft new --data DATA --model SMOLLM2_1_7B --only night
OLD_PYTHON -m fleettune emulate new/workload --out old/run --model SMOLLM2_1_7B --no-capture
python -m benchmarks.quality.against_peft old --data DATA --model SMOLLM2_1_7B --only night   # judges that run
```

Each night's time is `seconds` in its `run/report.json`.
