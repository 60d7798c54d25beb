# Mixers: LFM2 and Qwen 3.5

**The problem.** `layer.py` knew one kind of layer, and everything around it assumed that all layers have the same seven projections.
LFM2 has a short convolution in ten layers of sixteen. Qwen 3.5 has Gated DeltaNet in three of four. Both begin with those, so devices run them.
Both carry a state from each position to the next, while a product packs many devices' examples end to end, as trees of shared text.

Neither family's published weights could be had. Every figure here is from random weights, on one core of a busy Xeon with AMX.

## A mixer is a part

A `Mixer` takes the layer's normed input and gives the input of its last projection. It has a forward pass, a backward pass, and a cache from which `ask` writes.
`Layer` keeps the residual stream, the norms and the MLP. `ask` used to have a second copy of attention's projections, and now calls the mixer's.

Layers now differ in size. There were three ways to hold them:

| Option | Verdict |
| --- | --- |
| Pad every layer to the widest, in versions too | Not built. An LFM2-1.2B convolution has 2% fewer factors than attention, and padding would have been noised, stored and probed as if it meant something |
| A block of shared memory for each layer | Not built. It changes every order between the head and its engines |
| **Exact sizes in bytes, and rectangular blocks in a worker, of which a layer uses the start of its row** | Seven lines changed in `split/worker/`. A row's tail is never stepped, noised or stored |

Muon batches neighbouring layers of one shape, so a Llama is one batch, as before.

**Llama is unchanged** (38c85243). The initial adapter, 25 steps of Muon, a stored layer with its probes, and an int8 pass's sum have the same bytes as in 0.3.0.
Runs one after another differed by up to 25%, and once made the new code look 15% slower. Two live processes that take turns, step by step, settled it:

| Speed over 0.3.0's, in the same build | Turns | Median | Quartiles |
| --- | --- | --- | --- |
| The small model, server | 60 | 0.99 | 0.93 to 1.06 |
| The small model, device | 300 | 1.00 | 0.96 to 1.03 |
| Layers of Llama 1B, server | 24 | 1.01 | 0.93 to 1.04 |
| A layer of Llama 1B, device | 30 | 1.00 | 0.89 to 1.07 |

## No state between examples

Resetting the state by a factor of zero is the usual way, and is wrong here: zero times a NaN is a NaN, and the neighbour is another device's pass.
So `chunks.py` cuts a batch into a tree of chunks. A chunk ends wherever an example ends or another branches off, and no product spans two.
A chunk starts from its parent's state, and its children's gradients are added into that state. The GPU engine takes the same tree, a depth at a time,
and fetches rows by index, with a row of zeros for what lies outside an example. `test_mixers.py` puts NaN and infinity into some examples and requires the others' bits to stay the same.

The leakage lab had made this very mistake. Its eavesdropper tried many candidate tokens in one sequence, apart only by an attention mask, which these mixers ignore.
It now tries them as examples that share a prefix, and rebuilds every prompt token at a cut of 1, on small random models of both.
With LFM2 at that cut, an activation depends on only the last three tokens, so [it is now refused](bugs/2360-lfm2-sent-a-fixed-code-for-three-tokens.md).

## The delta rule

Within a chunk each position's correction depends linearly on the earlier ones, so one triangular system gives them all. The backward pass is written by hand.
It works the states out again and holds only those along one text, for four heads. A graph has no state at all.

One layer of the 0.8B shape, forward and backward with its projections, in microseconds a position (`benchmarks/speed/delta_net.py`, the range of three turns, with the `vnni` build):

| Chunk | Heads at once | Examples of 80 | Examples of 320 |
| --- | --- | --- | --- |
| 1, the plain recurrence | 4 | 5,637 to 6,286 | |
| 1 | 16 | 4,629 to 4,988 | |
| 16 | 4 | 749 to 854 | 833 to 1,016 |
| 32 | 2 | 717 to 955 | 723 to 912 |
| **32** | **4** | **715 to 779** | **800 to 890** |
| 32 | 8 | 717 to 758 | 723 to 789 |
| 32 | 16 | 654 to 720 | 686 to 791 |
| 64 | 4 | 666 to 763 | 776 to 849 |
| 96 | 4 | 598 to 740 | 804 to 886 |

Chunks gain seven times, and then the length hardly matters. **A wrong guess** was that few heads would be faster, since their states fit the cache.
All sixteen are a tenth faster, since numpy is called less often. Four won on memory: for one example of 1,500 tokens a device peaks at 146 MB with four and 197 MB with eight, where 204 MB are planned.

Inverting a chunk's system, for four heads:

| Way | Microseconds | Worst error, random keys | Keys that are nearly alike |
| --- | --- | --- | --- |
| **Blocks joined in pairs** | **88** | **4e-8** | **1e-7** |
| A power series, by repeated squaring | 91 | 2e-8 | **10** |
| Row by row | 200 | 5e-8 | 7e-8 |
| `numpy.linalg.inv` | 243 | 8e-9 | 2e-9 |

The series is as fast, passes on random models, and would have failed on a run of like tokens.
The system is inverted without its decays, which are applied afterwards, and a decay is never below e^-30. So strong decays make no subnormals.
The convolution as one `einsum` over windows took 55 µs for a chunk, and as four multiplications and additions 47 µs, which is within the noise. It stayed as the shorter one.

**Headroom.** The rule and the work around it were half of a Qwen 3.5 engine's time with the `vnni` build, for about a tenth of its arithmetic. A fused kernel in C might give the engine up to twice its speed. It was not built.

## Two projections are too narrow for int8

`in_proj_a` and `in_proj_b` have one output for each head, and the int8 kernels need blocks of 64.

| Option | Verdict |
| --- | --- |
| Leave them frozen | PEFT's `all-linear` adapts them, so `task --from` would refuse such adapters |
| Pad them to 64 | The dead columns would take rounding noise that Muon magnifies, and that an export drops, so the audit's probes would differ |
| **Compute them in float32, beside the others** | About 1% of the time. Each factor of a sum knows its own kernels |

## A random Qwen 3.5 magnifies rounding

In float32 the gradient was within 6e-6 of PEFT's at once. In int8 it was 21 to 32% off, against a bound of 10%. That looked like a bug, and was not:

| Random model | Ours in int8 | PEFT in bfloat16 | Ratio |
| --- | --- | --- | --- |
| Llama | 3.5% | 1.5% | 2.4 |
| Qwen 3 | 6.3% | 2.7% | 2.4 |
| LFM2, four layers | 8.6% | 3.3% | 2.6 |
| Qwen 3.5, four layers, epsilon 1e-6, in two orders of layers | 32%, 21% | 11%, 9.4% | 2.8, 2.2 |
| The same, with epsilon 0.01 and gains near 1 | 9.0%, 9.4% | 3.6%, 4.2% | 2.5, 2.3 |
| As in the table of families: three layers, epsilon 0.02 | 5.7%, 6.0% | 2.5%, 2.7% | 2.3, 2.2 |

A random head forgets at once, so its output is nearly one value times the product of a query and a key. That is often near zero, and the head's norm then divides by it.
So the table's rows, which int8 and bfloat16 must pass, were given a high epsilon and the usual three layers. The published epsilon is tested in float32, with slow and fast heads.
That eased the test, and was undone: [fine products](fine-products.md) now meet the bound at the published epsilon.

## Against PEFT, and the matrix unit

The first benchmark met its aim against PEFT in float32, and missed it against PEFT in bfloat16, which uses this processor's matrix unit (AMX).
Products were 70% of LFM2's time, so no mixer could close that. The packed matrices happen to have the very form that the unit reads, so a build for it was short.

Positions a second on a core, the median of three turns in which all four took part:

| Shape | `vnni` | `amx` | PEFT, float32 | PEFT, bfloat16 | `vnni` over bfloat16 | `amx` over bfloat16 |
| --- | --- | --- | --- | --- | --- | --- |
| LFM2-350M | 882 | 1,280 | 263 | 582 | 1.5 | 2.2 |
| LFM2-1.2B | 326 | 580 | 93 | 327 | 1.0 | 1.8 |
| Qwen 3.5 0.8B | 436 | 624 | 117 | 195 | 2.2 | 3.2 |
| Qwen 3.5 4B | 151 | 226 | 39 | 83 | 1.8 | 2.7 |
| Granite 4 350M | 1,698 | 2,264 | 470 | 857 | 2.0 | 2.6 |
| Llama 3.2 1B | 364 | 676 | 96 | 246 | 1.5 | 2.8 |

A second run, of five turns (`benchmarks/speed/families.py`), gave `amx` 2.4, 2.2, 2.6 and 2.5 times PEFT in bfloat16 at the first four shapes, and 3.9 to 5.9 times PEFT in float32.
So LFM2-1.2B was over twice PEFT in bfloat16 in one run, and under it in the other.

On a core transformers runs both mixers in plain PyTorch, since their fast kernels are for GPUs.

What was tried on the product itself, in billions of operations a second at 316 rows, where `vnni` gives 310 to 390:

| Step | 1,024 to 4,608 columns | 4,608 to 1,024 |
| --- | --- | --- |
| Squares of 32, with the factors' product as a second pass | 521 to 545 | 640 to 655 |
| And loads of the operand that spare the first cache | 574 | 837, in a quiet moment |
| **And the factors' product added in the same sweep** | **676** | **672** |
| A bound: no scaling, no stores, and every load from the first cache | 1,291 | 995 |

Copying a quarter, one or two megabytes of the operand at a time was no faster than half a megabyte, and mostly slower.
I expected four times `vnni`. Even the bare loop gave about three on this shared core. With under 256 inputs or 16 rows the unit gains nothing, and is not used.
Its first results differed from the vector unit's in the last bit, since the compiler fused an addition in only one of the two loops. A pass's result would then have depended on its product's size, so the fusing is now explicit.

The C had 998 lines, and a test held it under 1,000, so the build was first taken out again (d7a231ff, b311a8cb).
**The bound was then raised to 1,300, on purpose:** it exists so that C is kept to measured hot spots, and this is the hottest.
Linux must grant a process the unit. If it refuses, or the compiler cannot build it, the `vnni` build is taken.

## What the planner had left out

- **The recurrence's time.** In a profile it took 0.46 ms a position in each layer, where the layer's 86 million operations in products took 0.22 ms. `plan` now counts 700 operations for each value of a state.
- **The GPU's tables of rows**, up to 6% of a small model's kept graph.
- **An answer's cache**, which is 18 MB at 0.8B and 48 MB at 4B however short the text. A group of 32 answers would have taken 1.5 GB, so groups now stay within 200 MB of states.

The test that int8 takes a device no more memory had never run int8: it gave its flag in the place of the seed. Mended, it passes.

## Whole nights

`test_family_nights.py` takes each family through the commands. Besides that, six emulated devices had two nights on a small random model of each, with four random faults, and LFM2 at a cut of 2.
Four had a night on four layers of Qwen 3.5 0.8B's real shape. All examples were merged, and the audit found all five promises held.
The planner's estimate of a device's memory is within 3% of the float32 peak for both, up to 1,500 tokens in an example.
