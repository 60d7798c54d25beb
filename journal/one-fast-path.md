# One fast path for every model

**The problem.** The fused kernels were 1,430 lines of C that held a layer's whole logic, and served only the test model.
SmolLM2, a width of 256 or a vocabulary of 8,192 fell back to numpy in float32, and a night on SmolLM2 was 1.1 times Flower's.
Each new architecture would have had to be written in C as well. The customer allows only small native modules.

## The options

Four middle layers, forward and backward, 896 positions, LoRA at rank 32, on one core of an AMD Zen 5 whose other cores were
busy. The contenders took turns. Useful GFLOP/s, as the median and range of 7 turns (3 at 1B). The script is
`benchmarks/layers_in_torch.py` in commit `887b445`.

| | the test model | SmolLM2 | Llama 3.2 1B's widths |
| --- | --- | --- | --- |
| numpy's BLAS in float32, with our norms and attention | 97 (81 to 117) | 146 (102 to 155) | 145 (141 to 154) |
| PyTorch, bfloat16 packed by oneDNN, eager | 57 (48 to 65) | 169 (145 to 198) | 310 (300 to 325) |
| the same, compiled | 60 (54 to 77) | 202 (171 to 221) | 326 (321 to 353) |
| PyTorch, int8 packed by oneDNN, eager | 40 (37 to 51) | 180 (130 to 197) | 424 (406 to 459) |
| the same, compiled | 58 (51 to 71) | 244 (198 to 272) | 510 (491 to 551) |
| **our own primitives in int8** | **252** (210 to 283) | **513** (317 to 556) | **691** (679 to 720) |

BF16ROW

PyTorch would have made the CPU's and the GPU's engines one. But it is half as fast on SmolLM2 and a quarter on the test model,
a device cannot carry it, and oneDNN's packed matrices are private to each process. Its int8 also turns the gradient further,
having no rotation: 21% against 15% on SmolLM2 with these random inputs, and 3% in bfloat16.

The aim at 1B was half of the core's best 16-bit rate. That rate is 310 to 350 here, so we are at twice the whole of it.

## The design

A layer's logic is in `layer.py`, in Python, for every family. It calls a dozen primitives, which exist in numpy and in NLINES lines of C.

- **Every product is in int8, the factors' and their gradients' too.** At rank 32 they are a third of the test model's
  arithmetic. Left in float32, they would have taken twice as long as the frozen matrices. With one kind of product there is one tile.
- **Both operands are rotated** in blocks of 64, as on the wire, and then each row has one scale.
- **The graph keeps a product's input as it was rounded**, since the factors' gradients read it in that form. With each
  gate and its up as a pair of bfloat16, a graph is under half of float32's.
- **Nothing is folded.** A version's directions used to be added into a copy of each small matrix. A shared server half changes
  them at every step, so now the frozen matrices are packed once for good, and the factors in each call.
- **Packed matrices are files**, named by the hash of their weights and mapped by every process: one copy for a machine. A device
  gives each back to the page cache after use, so it holds one matrix at a time, as it did before.
- **The head** takes out every word that holds over 1/32 of the probability so far, and does it in float32. A fixed number
  of words would have needed all the logits at once. A margin below the peak would take every word of a flat distribution.

The same tile serves AVX-512 with VNNI, AVX-512 and AVX2 without it (one operand then has 7 bits, or a pair of products would
overflow), and ARM's `sdot`. The tests run the ARM build under qemu, for its results only: **it has not been timed.**
**Intel's AMX is not used**, since no such processor was at hand to test on. By instruction counts the test model should be about level there
with the old kernels, which used it, and a large model well short of what AMX could do.

## What int8 costs in learning

The whole adapter's gradient on 8 passages of real text, as its cosine with float32's:

| | the test model | SmolLM2 | Gemma 3 270M |
| --- | --- | --- | --- |
| only the head in int8 | 1.0000 | 1.0000 | 1.0000 |
| everything | 0.999 | 0.988 | 0.992 |
| everything, with AVX2's 7 bits | 0.998 | 0.976 | 0.986 |

LEARNING

## Wrong guesses

- I expected unfused primitives to lose on the test model, where a layer is 50 calls from Python. Python is a tenth of a pass, and at
  rank 32 a server's step took 21.6 ms where the fused kernels took 33.4 at rank 16, timed at the same moment.
- I expected the head to be the hard part for int8. It is the layers that turn the gradient.
- On SmolLM2, 18% of the first profile was the system clearing pages: glibc handed each pass's graph back and asked for it again.
  A server now never returns freed memory.
- The fallback paid for the simpler design. In float32 the test model is slower than it was in the fused kernels, and a graph is a third larger,
  since it keeps each product's input. That is the `exact` codec, and processors with no dot product.
