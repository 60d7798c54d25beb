# One fast path for every model

**The problem.** The fused kernels were 1,520 lines of C that held a layer's whole logic, and served only the test model.
SmolLM2, a width of 256 or a vocabulary of 8,192 fell back to numpy in float32, and a night on SmolLM2 was 1.1 times Flower's.
Each new architecture would have had to be written in C as well. The customer allows only small native modules.

## The options

Four middle layers, forward and backward, 896 positions, LoRA at rank 32, on one core of an AMD Zen 5 whose other cores were
busy. The contenders took turns. Useful GFLOP/s, as the median and range of 7 turns (3 at 1B). The script is
`benchmarks/layers_in_torch.py` in commit `887b445`.

| | the test model | SmolLM2 | Llama 3.2 1B's widths |
| --- | --- | --- | --- |
| numpy's BLAS in float32, with our norms and attention | 97 (81 to 117) | 146 (102 to 155) | 145 (141 to 154) |
| our old kernels in bfloat16 (`f504c53`), with their size limit lifted | 135 (126 to 146) | 149 (117 to 153) | 156 (152 to 157) |
| PyTorch, bfloat16 packed by oneDNN, eager | 57 (48 to 65) | 169 (145 to 198) | 310 (300 to 325) |
| the same, compiled | 60 (54 to 77) | 202 (171 to 221) | 326 (321 to 353) |
| PyTorch, int8 packed by oneDNN, eager | 40 (37 to 51) | 180 (130 to 197) | 424 (406 to 459) |
| the same, compiled | 58 (51 to 71) | 244 (198 to 272) | 510 (491 to 551) |
| **our own primitives in int8** | **252** (210 to 283) | **513** (317 to 556) | **691** (679 to 720) |

The old kernels were timed apart, and were never blocked for large matrices. But no blocking could pass the core's rate in
bfloat16, 452 at its best, and that is below what int8 reaches on both real shapes.

PyTorch would have made the CPU's and the GPU's engines one. But it is half as fast on SmolLM2 and a quarter on the test model,
a device cannot carry it, and oneDNN's packed matrices are private to each process. Its int8 also turns the gradient further,
having no rotation: 21% against 15% on SmolLM2 with these random inputs, and 3% in bfloat16.

## The design

A layer's logic is in `layer.py`, in Python, for every family. It calls a dozen primitives, which exist in numpy and in 864 lines of C.

- **Every product is in int8, the factors' and their gradients' too.** At rank 32 they are a third of the test model's
  arithmetic. Left in float32, they would have taken twice as long as the frozen matrices. With one kind of product there is one tile.
- **Both operands are rotated** in blocks of 64, as on the wire, and then each row has one scale.
- **The graph keeps a product's input as it was rounded**, since the factors' gradients read it in that form. With each
  gate and its up as a pair of bfloat16, a graph is under half of float32's.
- **Nothing is folded.** A version's directions used to be added into a copy of each small matrix. A shared server half changes
  them at every step, so now the frozen matrices are packed once for good, and the factors in each call.
  (With one replica they are packed once a step, and small ones [are folded again](many-passes.md).)
- **Packed matrices are files**, named by the hash of their weights and mapped by every process: one copy for a machine. A device
  gives each back to the page cache after use, so it holds one matrix at a time, as it did before.
- **The head** takes out every word that holds over 1/32 of the probability so far, and does it in float32. A fixed number
  of words would have needed all the logits at once. A margin below the peak would take every word of a flat distribution.

The same tile serves AVX-512 with VNNI, AVX-512 and AVX2 without it (one operand then has 7 bits, or a pair of products would
overflow), and ARM's `sdot`. The tests run the ARM build under qemu, for its results only: **it has not been timed.**
**Intel's AMX is not used**, since no such processor was at hand to test on. The old kernels used it, so the test model is
probably slower there than it was, and Flower in bfloat16 much closer.

## What int8 costs in learning

The whole adapter's gradient on 8 passages of real text, as its cosine with float32's:

| | the test model | SmolLM2 | Gemma 3 270M |
| --- | --- | --- | --- |
| only the head in int8 | 1.0000 | 1.0000 | 1.0000 |
| everything | 0.999 | 0.988 | 0.992 |
| everything, with AVX2's 7 bits | 0.998 | 0.976 | 0.986 |

That looks like much, but it is noise, and small beside a batch's own. Pooled training on the same examples in the same order,
judged in float32 (`benchmarks/int8_learning.py` in commit `44784fd`; [raw](../benchmarks/results/fast-path/int8-learning.jsonl)):

| | examples | held-out loss, float32 | int8 | int8's data efficiency, by seed |
| --- | --- | --- | --- | --- |
| SmolLM2, lines of Python | 4,096 | 2.555, 2.553 | 2.557, 2.554 | 97%, 99% |
| the test model, lines of Python | 64,000 | 2.580, 2.581, 2.584 | 2.581, 2.580, 2.584 | 100%, 100%, 100% |
| the test model, damage notes | 64,000 | 0.612, 0.610, 0.610 | 0.616, 0.616, 0.614 | 96%, 95%, 97% |

So int8 costs up to a twentieth of the examples, for 2.6 to 4.8 times float32's speed. AVX2's 7 bits were not trained in pairs.
A third run on SmolLM2 was killed before it gave a figure.

## Shared text

A batch is sorted and packed as a prefix tree, depth first. So one number for each example describes it: how many first positions it
has in common with the one before. Only attention knows: it keeps the rows of the present path, and adds the shared rows' gradients up.
A test holds the loss and every gradient to PEFT's on the separate examples. Shared text is computed once for each batch, and not once for
a server, since each device's activations come from its own factors.

## Whole nights

Commit `7848eb4`, on a quiet Zen 3 (AVX2, with neither VNNI nor bfloat16), 4 cores for each side with all processes counted. Tokens a second,
as the median and range of three runs ([raw](../benchmarks/results/fast-path/zen-3.jsonl)). Every audit passed. To save time the three
SmolLM2 cases ran at once, each on its own cores, and changed places in each round. The test model's two sides took turns on four more.

```
make bench BENCH="real real-flower real-instruction --model SMOLLM2_FOLDER --seed 7731"
```

| | | ratio | aim |
| --- | --- | --- | --- |
| SmolLM2, Flower compiled in float32, a fifth of the devices | 310 (301 to 322) | | |
| SmolLM2, ours, no instruction | 827 (740 to 833) | **2.67** (2.30 to 2.77) | 2.5: met by the median |
| SmolLM2, ours, half of each example an instruction | 1,307 (1,248 to 1,369) | a further **1.58** (1.50 to 1.85) | 1.6: just missed |
| the test model, no instruction: `f504c53`, and now | 20,642 and 18,449 | **0.89** (0.63 to 0.93) | 1: **missed** |
| the test model, the easy tasks: `f504c53`, and now | 35,004 and 28,601 | **0.82** (0.67 to 0.86) | 1: **missed** |

- Prompts with no instruction still begin with a common word now and then, and we gain by that too.
- The instruction makes examples 1.76 times as long, so that was the most that sharing could give.
- Flower's settings were chosen on one core of the Zen 5: 255 compiled in bfloat16 at a batch of 32, 241 at 16, 223 eager, and 118
  compiled in float32. On the Zen 3, a run in bfloat16 was stopped unfinished after 280 s. Eager float32 was not timed there.
- **The test model is slower on AVX2.** There int8 multiplies only 1.5 times as fast as the old 16-bit kernels did, while the server now trains
  twice the rank. And a step of Muon takes 3.5 ms beside a pass's 17, in a small fleet whose steps hold one or two passes.
  Devices take a quarter of the cores on either side. On a busy Zen 5, taking turns on the same workload, the two are level:
  39,800 (37,000 to 42,500) against `f504c53`'s 36,300 (30,400 to 40,100) ([raw](../benchmarks/results/fast-path/zen-5.jsonl)).

At 1B widths a replica's whole step, with the head, the codecs and Muon (`benchmarks/speed/step.py`), does 166 and 168 useful GFLOP/s on the
Zen 3, whose float32 rate is 93, and 778 to 793 on the Zen 5, whose bfloat16 rate is 457.
The aim was half of the core's best rate.

A scanner at 1B peaks at **301 MB** with full batches, where it took 462 ([raw](../benchmarks/results/fast-path/devices-at-1b.json)).
The planner still counts float32, so it overestimates what training adds by 39% on a scanner and 84% on a box.

## Wrong guesses

- I expected unfused primitives to lose on the test model, where a layer is 50 calls from Python. Python is a tenth of a pass, and at
  rank 32 a server's step took 21.6 ms where the fused kernels took 33.4 at rank 16, timed at the same moment.
- I expected the head to be the hard part for int8. It is the layers that turn the gradient.
- On SmolLM2, 18% of the first profile was the system clearing pages: glibc handed each pass's graph back and asked for it again.
  A server now never returns freed memory.
- A step of the test model was 1.5 times quicker on the Zen 5, and I took its night to be safe. It was not, on the next processor.
- A first cycle was sized for a server of 30 GFLOP/s, so one short night on SmolLM2 published nothing for 40 s. A server now times a pass as it starts.
- Compiling SmolLM2 whole for Flower had not ended after eight minutes. A layer at a time takes one and a half.
- The fallback paid for the simpler design. In float32 the test model is slower than it was in the fused kernels, and a graph is a third larger,
  since it keeps each product's input. That is the `exact` codec, and processors with no dot product.
