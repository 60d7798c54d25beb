# One engine against its roofline

**The problem.** With [one worker for each machine](one-worker.md), engines' work is most of a night. On SmolLM2-135M an
engine gets about 110 rows a step, in four passes, and took twice the time of its arithmetic. Then every engine waits
while the layers are stepped. Without VNNI, as on a Zen 3, an engine was about three times as slow again.

**The outcome.** A step's passes take 5% less time with VNNI, and 15 to 19% less with AVX2. The slowest layer's optimizer
takes a third less. The engine is still at 1.8 times its int8 roof, and no one part holds most of that gap.

All figures are from one core of a busy Zen 5 EPYC. Each variant is a process, they take a step in turn, and a figure is
the median of 5 to 300 turns in thread CPU time. A difference under 2% is noise. **The AVX2 build was timed on that Zen 5,
not on a Zen 3, and nothing was timed with 28 engines at once.**

## What each change gained

Four passes of 28 rows, half of them scored:
`python -m benchmarks.speed.step --model FOLDER --examples 1 --step 4 --rows 28 --scored 14 --profile`.

| Change | Its part, in milliseconds | Of the step |
| --- | --- | --- |
| AVX2 adds in 16 bits, a chain at a time | matrices and head: 276 to 213 | 19% with AVX2; 8 to 15% under heavy load |
| The next pass's rows are fetched while a gradient is formed | gradients: 19.5 to 16.5 | 2% |
| `malloc` for `aligned_alloc`, timed with the joining of twin kernels | gradients: 22.7 to 21.4 | 1% |
| An aligned array takes one call, and numpy is asked for no format | Python: 11.1 to 10.4 | 1 to 3%; 4% on the small model |
| Panels are fetched at an even pace, and a matrix's first ones too | matrices: 83 to 78 once, and 78 to 78 once | 0 to 2% |

| All together, as a share of the former time | 4 passes of 28 rows | 1 of 500 | Small model, 4 of 18 | Small, 4 of 250 |
| --- | --- | --- | --- | --- |
| VNNI | 0.95 | 0.95 | 0.95 | 0.97 |
| VNNI, SmolLM2-360M | 0.96 | 1.02 (5 turns) | | |
| AVX2 | 0.81 to 0.85 | 0.96 (5 turns) | 0.97 | 0.99 |

| `Engine.step` on 28 sums, milliseconds | The mean layer | The slowest |
| --- | --- | --- |
| Before | 11.5 | 16.8 |
| Each step refreshes a twentieth of every layer's roots, and not a whole factor of some | 10.1 | 12.3 |
| A layer's 14 factors are orthogonalized in one batch, with fewer passes over each | 9.3 | 11.2 |

These three ran one after another, and the first change should not have moved the mean, so a tenth is noise. What is
left: 2.3 ms to read the sums, 2.2 in small products that OpenBLAS does at a third of the core's rate, 1.6 for
eigenvectors, and 3 in passes over the state, packing and Python. With 29 layers on 28 engines, one engine steps two.

**The first change was taken out again.** Mean losses had not shown its cost, but a test failed once. In its night of 36
steps, a small device's own labels were under 75% right in 5 of 79 runs with the change, in none of 77 just before it,
and in none of 86 once it was undone. We first blamed the new pass sizes and the longer legs, and undoing those did not help.
Our guess at the cause is that a factor whose blocks are whitened at different times has them at different scales.

## Chains

`vpmaddubsw` gives sums of 16 bits, and widening them is a second multiplication on the same two pipes. The old tile was at
over 90% of that roof. Adding several words first nearly halves the multiplications, if nothing overflows.

- **Hoping** would not do: a rotated outlier puts a whole block at the top level, and five such products overflow.
- **Fewer levels** would cost over two bits.
- **A bound on each chain's length** costs next to nothing. By Cauchy and Schwarz, chains of lengths under 128 and 256
  have a product that fits. A chain is 24 values from six blocks, so in an ordinary row the peak still sets the scale.
  The unsigned side's offset may wrap around, since each chain starts at what takes it out again.

| | Step | The gradient's cosine with float32's: median, mean of 12 batches | Held-out loss after 1,600 lines, two seeds |
| --- | --- | --- | --- |
| No chains | 1 | 0.984, 0.977 | 3.221, 3.292 |
| **12 words** | 0.81 | 0.986, 0.985 | 3.221, 3.247 |
| 18 words | 0.76 | 0.988, 0.961 | 3.228, not run |

These runs cannot tell the three apart. We took 12, because at 18 the chains set an ordinary row's scale, a tenth coarser.
In the cache the tile does 1.4 times as much as before, and not twice: its additions compete for the same pipes.
Rows under 512 values are not chained, since that made the small model 3 to 8% slower. AVX-512 without VNNI is as it was.

## Learning

Whole nights of SmolLM2-135M, with 12 devices of 96 lines of Python, on two busy cores. Every finished audit held.

| Held-out loss (the base model's is 3.865) | Before | After |
| --- | --- | --- |
| VNNI | 2.615, 2.620 | 2.615, 2.610 |
| AVX2 | 2.617 | 2.612, 2.611 |

With AVX2 a night took 93 s before (a second was cut off by our time limit), and 78 and 80 s after.
With VNNI their times were noise: 37 and 48 s before, 71 and
38 s after. The small model, trained in one process with three seeds, ends at 3.448, 3.409 and 3.426 with the old order of
refreshing, and at 3.448, 3.405 and 3.429 with the new.

## Where the time goes now

With VNNI. The roofs are 425 billion multiply-adds a second in int8, and 106 in float32.

| Milliseconds | 4 of 28 | Roof | 1 of 500 | Roof | 360M, 4 of 28 | Roof |
| --- | --- | --- | --- | --- | --- | --- |
| The matrices and their factors | 71 | 59 | 343 | 264 | 213 | 169 |
| The head, with its softmax | 10 | 7.5 | 45 | 33 | 18 | 12 |
| The gradients' lengths and sums | 16 | 5 | 56 | 22 | 32 | 9 |
| Attention, in float32 | 8 | 2 | 218 | 138 | 19 | 3 |
| Gates, norms and rounding | 11 | | 62 | | 26 | |
| Python and numpy, with the timers | 10 | | 25 | | 19 | |
| All | 127 | 74 | 752 | 457 | 327 | 193 |

The matrices spend 84% of their time in the loop of dot products, and long attention about 70% in loops of multiply-adds.
So only narrower numbers would help attention much. That was not built: the C has 998 of its 1,000 lines.

## What failed, or was not built

- **Huge pages** for the packed matrices gain 3% ("Try the packed matrices on the heap's huge pages"). That makes 270 MB of
  page cache into memory that the system cannot take back. Small pages under the sums and factors cost 2% more.
  Both may be larger with 28 engines.
- **Chains of 18**, and fetching ahead for the norms, the gates and the sum, are in "Try longer chains, and more fetching
  ahead". The fetching gained nothing.
- **The first chained tile was slower than none.** GCC spilled the chains. It needs a function of its own, unrolled.
- **One product for q, k and v, and one for gate and up,** was not built. It would save under a third of Python's 10 ms, and
  backward, their gradients would share one scale.
- **AMX** was not built. No processor at hand has it, so neither its results nor its speed could be checked.
- **We guessed that memory held the matrices back.** With one layer's matrices used for all 29, they gain only 5%.
- **We thought that measuring ran in float32.** A worker's `predict` is in int8 already.
