# Multiplying in bfloat16

These kernels, last seen in commit `f504c53`, gave way to [one fast path](one-fast-path.md).

**The problem.** A night on 8 cores merged about 1.25 times the tokens of compiled Flower, and the aim was twice. The C
kernels were 44% of the machine and already near the float32 limit. A leg's tensors travel at 8 bits, so its products
had more precision than its inputs.

**The design.** Unless a ticket's codec is `exact`, a half uses a *narrow* build of the same kernels. Both operands of
every product in a projection and in the head are rounded to bfloat16, the factors and their gradients' included. Sums,
norms, attention, the residual stream, the trained values and the optimizer stay in float32. Two values share one
float's place, so views, transposes and prefetching did not change: `operands.h` rounds, and `amx.h` multiplies. Frozen
matrices are rounded once for a version, and a graph keeps each gate and its up as one pair.

## Speed

`benchmarks/speed/step.py`, batch 8, the server's half, on a Xeon with AMX whose other cores were busy.

| build | ms a step |
| --- | --- |
| float32, AVX-512 | 31.7 |
| bfloat16 by `vdpbf16ps` | 36.0 |
| **bfloat16 by AMX, as first built** | **19.7** |

So Intel without AMX stays in float32. AMD's Zen 4 and 5 take the second build, because their published throughput for
that instruction is twice their float32's. **That build has been checked here for its results, and not timed on AMD.**
`FLEETTUNE_FLOAT32=1` turns it off.

I expected three times and got 1.6. The products shrank, and the step was left waiting for memory. Single runs varied
by half with the neighbours, so these variants ran at the same time on the same core, on each of four cores:

| | ms a step |
| --- | --- |
| as first built: 8 cache lines fetched ahead for each turn of the matrix unit | 21.7 |
| 16 lines, and 32 (24 are used) | 19.5, 18.9 |
| 8 lines, in huge pages | 15.8 |
| **16 lines, in huge pages** | **14.4** |

Huge pages were within the noise in float32 ([the step](the-step.md)), and are now worth a quarter: a tile's load touches
16 rows, and in a virtual machine a miss in the page tables is dear. Fetching the next example during attention, with a
shorter polynomial for the exponential, gave another 4%. Streaming loads for the weights gave nothing, and
`PYTHONMALLOC=malloc`, to put Python's objects in huge pages too, gave nothing.

## The head

The gradient is the mean row less the label's row, so a rounded row would drown it late in training, as
[eight bits did](codecs.md). The likeliest word's logit and row are therefore done again in float32. What stays rounded
is the other words' share, and that shrinks with the gradient.

## Quality

The cosine of the device's gradient with the exact one, from `benchmarks/step_codecs.py`. The server's is within 0.0003.

| | at the start, worst task | after 117 steps: chat | damage | route |
| --- | --- | --- | --- | --- |
| bfloat16 alone | 1.0000 | 0.9999 | 0.9998 | 0.9999 |
| int8 alone | 1.0000 | 0.9981 | 0.9978 | 0.9999 |
| both | 0.9999 | 0.9980 | 0.9978 | 0.9997 |

Held-out loss on real text. Whole nights (60 devices, two of each) say little, since they also differ in their cycles.
So single legs were also trained in pairs, on the same batches in the same order, under int8.

| | category | define | genus | subject |
| --- | --- | --- | --- | --- |
| nights, float32 | 1.04, 0.94 | 4.10, 4.08 | 3.14, 3.21 | 1.26, 1.18 |
| nights, bfloat16 | 1.00, 0.96 | 4.11, 4.06 | 2.92, 2.92 | 1.46, 1.30 |
| pairs (and steps) | 60 (200) | 4 (200) | 4 (200) | 4 (39) |
| their mean, float32 | 0.801 | 4.040 | 2.980 | 1.218 |
| their mean, bfloat16 | 0.807 | 4.042 | 2.953 | 1.219 |

Category got more pairs because one of its first four ended at 1.04 against 0.84. At a constant rate it has such spikes in
either precision: the worst were 1.68 and 2.04, the medians 0.771 and 0.770, and the difference 0.006 ± 0.026.

## Memory

`footprint.py` still counts float32, since a planner cannot know a device's processor. A narrow graph is about a quarter
smaller and a version's matrices half, while the kernels' scratch is larger; a test holds a narrow device to the same estimate.
