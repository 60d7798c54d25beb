# The split server on a GPU

**Nothing here has run on a GPU.** None could be had. The engine is tested on the CPU, and its speed is a projection.
On a machine with a GPU, `make gpu` runs the tests there, and then times it beside plain PEFT.

## The problem

At the size of Llama 3.2 1B, one device's two passes are 5 TFLOP: 7 to 30 s on a core, and 7 ms of an H200's matrix units.
While each leg had a server half of its own, the engine needed grouped products over ragged rows, a backward pass written by hand,
and 110 MB for every seat. That was 630 lines, last seen in commit `f504c53`.

## With shared halves

Within a step every device meets the same weights, so a pass is ordinary LoRA, and autograd can do it. What is left is the layer's
forward pass as one compiled function (`gpu/layer.py`), and a stack whose parameters stay on the GPU (`gpu/engine.py`). Clipping, summing, Muon
and adopting a version are the CPU's own code, on PyTorch's arrays. These choices were weighed on paper:

| | why not, or why |
| --- | --- |
| the optimizer on the host | 85 MB of gradient for each pass, and a step far longer than the passes |
| many devices in one product | each device's gradient is clipped apart, which brings grouped products back |
| **one pass at a time** | 1,300 positions already fill the matrix units, if launching keeps up |
| block-sparse attention over the prefix tree | it cannot run backward on a CPU, so it could not be tested |
| **a dense mask** | about 15% more arithmetic at 1B, in a few lines |

In float32 the engine is within 0.5% of the CPU's gradients, for three families, three cuts, shared text and an adopted version.
It is off unless `split.gpu` is set, since it has never met a GPU.

## The projection

For each pass: 7 ms of products, about 5 of attention and memory traffic, and some 2,000 launches, which take 15 to 20 ms of
one core and overlap with those. Then the codecs take up to 14 ms of that same core. So **expect 40,000 tokens a second**, or 150 useful
TFLOP/s, with the host's one thread as the limit. CUDA graphs, and codecs on other threads, would be the next steps.

The benchmark has no network and no devices. Nor has one process's gRPC been tried at the 200 MB/s that this would need.
