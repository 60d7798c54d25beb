# Making the step fast

These kernels, last seen in commit `f504c53`, gave way to [one fast path](one-fast-path.md).

A split server's whole job is the step, so its cost sets the number of servers. The small model is a hard case: a
matrix is 128 wide, a product takes a tenth of a millisecond, and everything between products counts.

## How it was measured

`benchmarks/speed/step.py`: cut 1, server rank 16, version rank 32, batches of 8 examples of 30 to 80 tokens, four legs in
flight so that a graph has left the cache when its gradient comes. One core of a Xeon with AVX-512, in a virtual
machine whose other 31 cores were busy. The same core multiplied at anything from 63 to 138 GFLOP/s, depending on its
neighbours, so the benchmark measures BLAS between steps and divides by that. All variants ran alternately, eight
times each. Cells are the median and the range.

*Useful* is strict. It counts the products that the step needs, and leaves out attention's own (4% more) and the
prompt positions that the last layer skips (13% more by the usual count).

| The server half | tokens/s | useful share of BLAS's rate |
| --- | --- | --- |
| eager PyTorch, packed, fused Adam (`step_in_torch.py`) | 4,600 (3,270 to 5,000) | 19% (17 to 24) |
| the same with `torch.compile` | 5,880 (3,930 to 6,470) | 27% (23 to 32) |
| first version, numpy (f3e35ee) | 4,720 (3,040 to 4,890) | 19% (18 to 25) |
| numpy today | 5,800 (3,850 to 6,350) | 26% (24 to 30) |
| C, a kernel for each operation (f586627) | 11,160 (8,050 to 12,440) | 49% (44 to 58) |
| **C, fused over blocks of positions** | **10,780 (8,480 to 13,600)** | **56% (53 to 61)** |
| the same, AVX2 build | 9,040 (6,280 to 10,340) | 42% (38 to 53) |
| the same, batch 16 | 9,790 (8,400 to 13,970) | 60% (53 to 72) |

The medians of tokens a second mostly say which runs met a busy neighbour: compare the shares, or the best runs. The
PyTorch rows and the first version compute the whole last layer, and the PyTorch rows leave out the codec.

The aim was 70% and it was missed. Inside the engine, 72% of the time is in products, 8% in turning blocks over, 9% in
Python and 11% in elementwise work. With everything in the cache, the MLP's kernel ran at 105% of BLAS forward and 90%
backward, so most of the rest is waiting for memory that the other cores were also using.

## Work that is not done

- The version's frozen directions are added into a copy of each matrix, once for all legs from that version. That is
  only for layers under a million values. A larger model is never copied: it is read in tiles, in numpy.
- The last layer computes keys and values everywhere, and everything else only at answer positions.
- The first layer gives no gradient for its input, and the head needs no backward pass.

## A kernel for each operation, against fused blocks

The first native design kept the layer in Python and put each operation in C, with a packing matrix product (150 to
155 GFLOP/s, where OpenBLAS gave 130 to 144 on these shapes). It folded all the factors into the matrix at every step.
On a warm cache every piece was fast. In a real step a norm took 54 microseconds and folding ran at 30 GFLOP/s: each
tensor is a few hundred kilobytes, and a layer's worth does not fit in the 2 MB cache.

The fused design takes 48 positions through a whole group of projections, with the positions across the vector lanes.
Weights are then broadcast and never packed, norms and softmax need no sum across lanes, and a rank of 4 costs 4 rows.

I expected a large win and at first got a loss: 39 ms a step against 33. Three things turned it round.

- The compiler had spilled the sums of an inlined tile to the stack. Each tile's shape is now a function of its own.
- Graphs and weights are cold when their turn comes. A product now prefetches what the next block needs. Without any
  prefetching the kernels took 15 to 19% longer, in four paired runs.
- Reading a matrix by columns for the backward pass missed the cache, so each direction has its own copy. Padding the
  rows instead did not help.

It ends only about a seventh ahead of the simpler design. It was kept because that seventh is servers.

Huge pages looked like a 15 to 25% gain in single runs and were within the noise when run alternately (58% against
56%), so they were not used until [bfloat16](bfloat16.md) changed that. Stopping glibc from returning each step's memory to the kernel gave about a sixth in a
single comparison, and a split server does it.

## Keeping graphs against recomputing

A graph is about 13 MB at cut 1 and the input is 0.2 MB. Recomputing gave 43% (39 to 47) against 56%: a third more
time, for the same bits. So a server keeps graphs while its byte budget allows, and recomputes only beyond it.

## Batching legs together on a CPU

In PyTorch, four legs sharing each frozen product gave 17% (15 to 20) against 19% for one at a time: the products
were already long enough, and the tensors left the cache. The fused kernels were not rebuilt for several legs. One leg
with a batch of 32 is the most that it could give them, as if four legs shared their factors too: 64% (55 to 72)
against 56%. Real legs have their own factors and often their own version, and would wait for one another, so a CPU
serves one leg at a time.

## At the size of Llama 3.2 1B

Weights are read from bfloat16 a 4 MB tile at a time, with plain reads, because mapped pages would count as resident.
A device half alone, with random weights, numpy and gRPC imported, no tokenizer loaded and no server:

| cut, rank, examples of 80 positions | peak resident | `footprint`'s estimate, plus the 47 MB at start |
| --- | --- | --- |
| 1, 4, 4 | 140 MB | 125 MB |
| 1, 4, 8 | 206 MB | 191 MB |
| 2, 8, 8 | 282 MB | 265 MB |

The 15 MB that it misses does not grow with the batch and `tracemalloc` does not see it; it is probably BLAS's buffers.

## How the C is checked

Every build is tested against PEFT over whole legs, and against the numpy kernels at the edges of blocks and tiles.
The kernel and codec tests were also run once under the address and undefined-behaviour sanitizers. It has been
compiled only by GCC 12 on x86-64. If it does not compile, the install goes on and numpy does the work.
