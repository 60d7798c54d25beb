# Many passes in one product

**The problem.** With one replica for a cluster, a step wants many small passes, of 1 to 16 examples. A server took one pass at a time, and
each cost about 3.5 ms on the small model before its first token: 400 calls from Python, and the packing of 140 factors. So a pass of one example
ran at 0.56 of a full pass's rate. But each device's gradient must be scaled by itself, which seemed to forbid joining them.

## The design

Nothing in a layer mixes rows of different examples, and in int8 each row has its own scale. So passes can simply be laid end to end, and a NaN
stays in its own pass: a test holds the others' replies and the sum to the bit. Only the last product, which sums over the positions to give a
factor's gradient, must know the passes. The backward pass now leaves that product undone, as a pair of operands. Then for each pass in turn it is
taken over that pass's rows into one buffer, whose length is measured, and which is scaled and added to the sum. The int8 rotation keeps lengths, so
it is undone once a step.

Two other ways were weighed on paper. Taking lengths from Gram matrices (the "ghost norm" of private training) costs a pass's length over the rank
times as much, so it wins only below 32 positions. Taking the lengths first and then one scaled product doubles an eighth of the arithmetic.

The weights stay fixed through a step, and a device's through its leg. So the factors are packed once. For a small model their product is also
**folded** into the frozen matrix, which drops two of LoRA's six products. That costs about 3 ms a step there, and would cost a quarter of a second
on SmolLM2, where it is not done. The gradient's cosine with float32's is 0.9997 either way.

## Measured

A worker's share of a step, with the codecs, as a ratio to `e90aad6` with full passes. One core of a busy Zen 5, the contenders taking turns.
Single turns vary by a quarter, so trust a ratio to about 0.05 ([raw](../benchmarks/results/passes/cores.txt)).

| examples in a pass | `e90aad6` | now |
| --- | --- | --- |
| the small model, 16 | 1 | 1.07 |
| 4 | 0.88 | 1.02 to 1.09 |
| 1 | 0.56 | **0.93** (0.62 if not joined) |
| the same in AVX2, 16 | 1 | 1.15 |
| 4 | 0.93 | 1.14 (1.00 if not folded) |
| SmolLM2, 16 | 1 | 1.03 |
| 2 | 0.91 | 0.97 |

So small passes now cost little more than full ones, but **a full pass is only 3 to 15% quicker**. A night's gain must come from keeping servers busy.
From 600 to 2,500 positions in a product the rate is level. A group has 1,024, or fewer if that would take a core over half a second.

## Wrong guesses

- I expected packing once a step, a rotation with fewer shuffles and the folding to give a third together. The products were already near what a core with a
  busy neighbour can do, and the rest is spread thin: attention 15%, the factors' gradients 9%, rounding 8%, Python a tenth.
- In a real server with passes of three or four short examples, the kernels were only 38% of the process. Most of the rest is gRPC's asyncio layer,
  with no single hot spot. It shrinks as passes fill, and [a server of our own](answering-calls.md) won back too little of it.
- Keeping a large model's joined factors on a device raised its peak by up to a quarter, for no gain worth having. Only small models keep them.
- Protobuf's Python module calls `malloc_trim` from time to time, so a server does return freed memory after all, and faults it in again. It has no setting for that.
- Building the kernels with `-j` gave a module of the wrong instruction set, since all builds shared one object file. Each now has its own folder.
