# The split server on a GPU

**Nothing here has run on a GPU.** None could be had. The engine is tested on the CPU, where the same code runs
uncompiled, and its speed is a projection. On a machine with a GPU, first run `pytest tests/model/test_gpu.py`, which
then includes the GPU, and `python -m benchmarks.gpu`.

## The problem

At the size of Llama 3.2 1B, one step of 16 examples of 80 positions is 4.8 TFLOP on the server: a minute or more on one core,
and about 7 ms of an H200's matrix units. Each leg has its own factors, optimizer, version and cut, and must still
equal training alone. One device's NaN must not reach another.

## How legs share a product

All legs' positions lie end to end, in the order of their cuts, and a leg joins the pass at its own layer. The frozen
matrix multiplies them all at once. For the factors there were four ways. They were weighed on paper, not built.

| | why not, or why |
| --- | --- |
| one wide product over all legs' factors, masked | its cost grows with the square of the legs, and 0 × NaN is NaN |
| a small product for each leg | 630 launches a leg, about as long as the leg's whole arithmetic |
| pad every leg to the longest, and `bmm` | the frozen products then run on padding, and tasks differ twofold in length |
| **a grouped product over ragged rows** | one launch, at most 7 rows of padding a leg, and no row meets another leg's factors |

The backward pass is written by hand, as on the CPU. Autograd would tie a batch together, but legs come back from their
devices in other company than they went. For the same reason a kept graph is copied out of the batch: a view would hold
16 GB until the slowest device answered, and the byte budget would mean nothing.

The test sends five legs of three cuts and five versions forward together and back in other groups. In float32 each
is within 2e-4 of the CPU engine's change. With NaN in one leg, the others' results do not change by a bit.

## Codecs

Decoding and encoding one step's tensors takes 14 ms of one core (measured), which is longer than the GPU should need.
On the event loop they would have been the limit. With a batching engine they run on six threads; the C releases the
interpreter. A tensor is then refused after its request was taken up, so a seat now goes back to its last good reply.

## The projection

For each leg of a full batch of 16 legs, on an H200 (989 TFLOP/s and 4.8 TB/s by its maker):

| | ms |
| --- | --- |
| products, at an assumed 680 TFLOP/s | 7.1 |
| 15 GB through memory: factors, norms, gates, and the graph's two copies, at 4 TB/s | 3.7 |
| attention, the optimizer and transfers, guessed | 2.3 |

That is 370 useful TFLOP/s, or **37% of the peak: just short of the 40% aimed at**, with nothing allowed for surprises.
Recomputing graphs would leave about two thirds of it. So `fleettune plan` assumes 200.

Five times one leg at a time is unlikely at this batch size. A step of one leg issues about 3,000 operations, and one
of 16 legs 5,500 (counted, before fusion). At 10 microseconds each, one leg takes 30 ms, so batching gains 2 to 3 times.

## What will limit it first

Memory, not arithmetic. A seat is 110 MB, and a scanner's step takes 40 s, so 100 GB of seats asks for only 23 steps a
second, or 110 TFLOP/s, and leaves no room for graphs of 1 GB. Keeping idle seats in the host's memory would lift that.
It is not built. Nor has one process's gRPC been tried at the 500 MB/s that a busy GPU would need.
