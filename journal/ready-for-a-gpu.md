# Ready for a GPU

No GPU could be had, so **nothing here was measured on one**. These runs took PyTorch's CPU device for it, under Python 3.12 and PyTorch 2.11, on four cores of a Xeon whose load was 40 to 60.

## A gate that chance could open

`make gpu` compared three real nights on a GPU with three on cores, and wanted their mean loss within 0.01. With cores on both sides, chance alone gave 0.014.
Real nights differ in which passes meet in a step, and a killed engine adds to that. After two nights of 96 examples a task, one task's losses were 1.72 and 1.19, with the same arithmetic.

| Option | |
| --- | --- |
| A wider gate | It would pass a GPU that is really worse |
| A mean over 12 tasks in each deployment, with 2,000 examples in each set | Tried. Its first night had not been judged after five minutes, and a GPU's engine would issue 7,000 small steps |
| **Twins: the same passes in the same steps, in one process** | Only the arithmetic differs. Three tasks of 1,280 examples gave -0.0008, +0.0002 and -0.0004 for bfloat16 against a core |

So `quality.twin_nights` has the gate, and passes only if the whole 90% confidence interval of six tasks is within 0.01.
It sees small faults. Leaving out the last layer's gradient cost those three tasks 0.010 to 0.025, and leaving out a quarter of the passes 0.009 to 0.013.
The real nights stay, since only they run the worker, its sums and a killed engine. They fail if their gap is over 0.01 beyond chance, so they catch only a large fault.
Both take `--model`. Neither has run on a real model, since a machine with no network has no weights.

I guessed that rounding would drive twins as far apart as real nights. It does not, in 40 steps.

## What the rehearsals showed

- `replayed_night --engines cpu-as-gpu --short-of-memory-until 15 --kill-at 45`, with the small model, 30 replaying devices and 3 real ones: 53 products ran out of memory, the engine was replaced, training went on after each, and the audit held.
  On a GPU the shortage is another process that takes all but 6 GB once the engine has planned. That has not run.
- An engine [never began if the driver was slow](bugs/2370-a-gpu-whose-driver-was-slow-never-began.md).
- `speed.gpu` ran at the shapes of 3B and 8B, with a step of one example. Its usual step would not have fitted an H200 at 8B, and the engine would have left passes out without a word, which reads as speed. It now fails if memory ran out, and an engine logs that.
  Steps of 384 and 256 examples should fit.
- `--side top-k` and `--side lone-passes` time the choice of 16 tokens, and products of one small pass.

## Evaluation sets at 1B

`python -m benchmarks.speed.marking FOLDER`: seconds of one core for an example, in one run. Random weights never stop writing, so the second column is the worst case.

| | A right answer | One that runs on to its limit |
| --- | --- | --- |
| A label, 21 tokens | 0.10 | 0.35 |
| A note, 80 tokens | 0.38 | 1.05 |
| A summary, 192 tokens | 1.01 | 4.26 |

A GPU has four cores beside it for this. So, projected for one version on eight GPUs' 32 cores, 417 summaries take 13 to 56 s, and the largest set, of 5,000, takes 3 to 11 minutes. A first night marks two versions.
**That does not outlast the morning, so marking stays on cores.** With one GPU it is eight times as long, and the largest set of summaries can take 90 minutes.
Marking on the GPU would need layer 0 there, and attention over kept keys for writing. Neither could be tried.

## The plan for 168,000 tokens a second

None of it was begun. Of [604 ms of kernels](gpu-on-the-worker.md#on-an-h200), 219 must go, and the large products' 325 stay. In the order of what each might save:

1. The gate and its gradient into the epilogues of the two MLP products. They read and write the widest tensors, so they should be most of the 110 ms of pointwise kernels.
2. The factors' second product into the frozen one, by joining the thin tensor to the input and the factor to the matrix. That spares a write and a read of every output.
3. Attention's 55 ms by a kernel for short examples, which FlashAttention's tiles fit badly.
4. One launch of `outers` for a whole layer, for part of its 38 ms.

All four together might just reach it. FP8 comes last, and only with its scales found in those epilogues.
