# The split server on a GPU

**No speed here was measured on a GPU.** The host is measured with a stand-in, and only [the small model has run on a real one](#on-a-real-one).
On a machine with a GPU, `make gpu` runs the tests there, and then times it beside plain PEFT.

## The problem

At the size of Llama 3.2 1B, a full pass is 5 TFLOP: 7 ms of an H200's matrix units. The last engine (`e90aad6`) took one pass at a time. Issuing
it cost the host 14 to 18 ms and the codecs 6 to 8 more, whatever its size, and a pass of one position compiled the layer again. With one replica,
passes are smaller still. (The engine before that, with a server half for each leg, was last seen in `f504c53`.)

## The design

A call takes about 8,192 positions, so issuing is paid once for six full passes or a hundred small ones. The layer is still one compiled function, and
autograd still does the backward pass. The choices were weighed on paper:

| | why not, or why |
| --- | --- |
| each pass's gradient by a grouped product | it needs particular GPUs, and could not be tested here |
| by padding every pass to the longest | passes of 1 and of 16 examples meet, so it would double the work or worse |
| by a one-hot product | its cost grows with the number of passes, and one NaN would reach them all |
| **by chunks of 64 rows**, each of one pass | one batched product and an indexed sum. It wastes 32 rows a pass |
| attention under one dense mask | at 8,192 positions it would double the arithmetic |
| **attention on each example's path, gathered** | plain causal attention, shared text included. One very long example pads the others in its call |
| codecs on the host | about 5 µs a token, of the 10 that there are |
| **block codecs on the GPU** | the host only joins and slices bytes, and a quarter as many cross the bus |

A last pass of zeros keeps every size above 1, and a test counts one compilation over passes of 1 to 31 devices. It also passed with the real
compiler on a CPU. In float32 the engine is within 0.5% of the CPU's replies and sum, for three families, shared text and bad passes beside good ones.
`split.gpu` with no usable GPU used to fall back to a core, a hundred times slower. Now the server does not start.

## What its host can feed

`benchmarks/speed/host.py` runs the real split server at 1B widths: 450 devices over TLS, and three clusters whose weights and sums (43 MB each way) pass in
every step. Its stand-in engine does the host's work at full size, and issues the real compiled layers of a very narrow model. Tokens a second,
on a Zen 5 whose 32 cores had a load of 19 to 44 from other work ([raw](../benchmarks/results/passes/host.jsonl)):

| | |
| --- | --- |
| the light plan, which Kestrel's scanners use, and a GPU that takes no time | **97,000, 99,000, 100,000** (69,000 to 101,000 in earlier runs, with a short warm-up) |
| the same, with passes of 4 examples and not 16 | 58,000 |
| eight bits, and every gradient sent down | 60,000, 67,000 |
| the light plan, a GPU of 500 useful TFLOP/s, and devices that take 1.9 s to answer (one run) | 50,000 |

The aim was 100,000. **The best case falls just short of it, and the others well short.**

- The limit is the interpreter's lock. The event loop's thread is 96 to 100% busy, mostly inside gRPC, copying and faulting in pages, and the engine waits for it.
  A shorter switch interval changed nothing. [Taking devices' tensors off gRPC's asyncio layer](answering-calls.md) helped only small passes. The next step is to put several processes in front of one GPU.
- The last row is the one to plan on. A call waits for the GPU, so the host's work and the GPU's do not overlap. And 1.9 s of graphs do not fit, so most are worked out twice.
  The budget counts them in float32, which is about twice what they take.

## On a real one

On `fa9ea51`, with one H200 and PyTorch 2.11, `tests/model/test_gpu.py` passed, its CUDA cases too. So did the audits of two nights with `split.gpu` and no faults: 12 devices, and
`workload --devices 60 --examples 300 --seed 772 --declare`. The second was also run on one core, and both took 109 s, with the server idle for most of it. Held-out losses, one run each:

| | chat | damage | route |
| --- | --- | --- | --- |
| The base model | 7.235 | 7.863 | 7.251 |
| One core, int8 | 0.683 | 0.827 | 0.805 |
| The GPU, bfloat16 | 0.700 | 0.820 | 0.802 |

A large model, several GPUs, running out of memory and the GPU's image have not been tried.

## Wrong guesses

- I expected the issuing to be the limit. The first run gave 30,000 because a step stopped taking passes once its graphs filled the budget, and gave none of that
  back until it ended. Steps held 20,000 tokens, and the weights were half of all traffic. Now a graph's bytes are freed with it, and a step goes on without graphs.
- One arena for all threads is right for a server on one core. On a GPU's host it cost about a tenth (87,000 against 96,000, two runs each), so there it is not set.
- With 900 devices and 20 s of warming up, one run gave 21,500. I take it that they were still connecting. The benchmark now waits until every device has made two passes.
