# Families whose attention differs in its details

**The problem.** A new user first names a current small model, and Fleettune refused Granite 4, Phi-4-mini, Ministral 3, OLMo 3, and Gemma 3 from 4B up.
`config.py` knew two ways to name matrices and two ways to place norms, and three tests each had a list of families of their own.

A family now gives the names of its matrices and norms as two tables. One table of random models drives every test.
The transformers of the time, 5.27, was the reference, with PEFT 0.22 and llama.cpp b9222.

## The decisions

**Granite's four multipliers change no kernel.** It multiplies each block's output by 0.263 before adding it to the stream.

| Option | Cost |
| --- | --- |
| Multiply in each layer | A sweep in both directions, in the CPU's layer, in written answers and in the GPU's `join`. The int8 product can no longer add into the stream |
| Fold it into the frozen matrices and the factors | Exports and imports must undo it, and the step size of those two projections changes |
| **Hold the stream divided by it** | Three constants. The embedding grows by 1/0.263 and each norm's epsilon by its square, and no norm's output changes |

The divisor of its logits went into the final norm's gain. Only code that compares our stream with transformers' needs to know: the lab's eavesdropper, and the GGUF file's settings.
The test model has an epsilon of 0.02, since at the real one a wrong scale of it cannot be seen.

**Partial rotation changes no kernel either.** Phi-4-mini turns 96 of a head's 128 values, in pairs that are 48 apart, and the C turns pairs that are half a head apart.
I first meant to give the C the head's width. But attention sees only products of queries and keys, so both may be reordered alike. They are now put in an order in which the turned pairs are half a head apart,
and the other pairs turn by nothing. That copies 4,096 values each way for each position, beside 400 million operations, and it works for any even share. Qwen 3.5 got it for nothing.
LongRoPE's gain had been a part of the scores' scale, which is wrong when only some values turn. It is now in the tables of angles, where YaRN's is too.

**Ministral 3's queries grow only from place 16,384 on.** Computing that needs a second table of angles in every kernel, for places that no device has the memory to train.
So `token_limit` is kept within that context, as it already was for LongRoPE. `base.gguf` still states the growth.

**A multimodal checkpoint is read as it is published.** Converting it to a folder of the text model would have been less code, but an export would then not fit the model that users name.
Tensors get the names that transformers gives them once loaded, and the rest are dropped, so devices never download the part for images.
That part has a `q_proj` too, so an export's `target_modules` is a pattern. `AutoModelForCausalLM` does not load Ministral 3's checkpoint at all, and the card's code differs for it.

**Gemma 4 is refused.** Each layer multiplies a gate from the stream by a row that it looks up by the token's id. These ways were thought through, and none was built:

| Way | Why not |
| --- | --- |
| The device sends the rows | They are a fixed code for each token, which promise 5 forbids |
| The device multiplies, on a trip for each layer | The server knows the gate, and divides it out. It is also some 70 trips a pass, for two |
| The servers leave the rows out | It trains another model than the one that is served |

## A night beside PEFT

`benchmarks/quality/against_peft.py` deals 4,000 of banking77's questions (PolyAI, CC BY 4.0) to 20 devices, each with favourite intents of its own, and runs a night of `ibm-granite/granite-4.0-350m` with the settings that ship.
PEFT makes one pass over all 4,000 at the same rank. Transformers judges each adapter on all 3,080 test questions. Each row is one run with one seed, and a share of 86% has a standard error of 0.6 points.

| | Examples trained | Loss | Right |
| --- | --- | --- | --- |
| PEFT at a rate of 0.0001 | 4,000 | 0.140 | 85.1% |
| **PEFT at 0.0002** | 4,000 | 0.128 | **86.2%** |
| PEFT at 0.0005 | 4,000 | 0.823 | 11.6% |
| PEFT at 0.001 | 4,000 | 2.343 | 1.3% |
| The first night, at 0e32f87b, on three cores in 164 s | 3,549 | 0.165 | 83.4% |
| **The second, at ca6f345a, on one core in 459 s** | 3,698 | 0.122 | **86.0%** |

Devices held back 302 examples for the verdict. Both nights were released, and their audits found no breach; promise 5 was not checked, since nothing was captured.

**The first night missed the aim of 2 points, by 0.8.** Its task was declared from five examples of each device, and one device's 149 examples were refused as fitting no cluster.
For the second, the task was declared with each label twice, as the manual by then said, and all devices trained. Between the two, the step and the placing of work had also changed, and there was one engine in place of several.
So these runs do not say which change gained what. A third night, begun at ca6f345a with the first one's declaration, was stopped in its first seconds.

I began PEFT at 0.001, which is about where the lab's own reference starts at this width, and it collapsed there and at 0.0005. Those two runs also had their angles' frequencies rounded to bfloat16, by a slip that the other two did not have.
A run at 0.00005 was stopped part of the way, for want of a core. PEFT took 20 to 25 minutes of a core for each rate.

## Speed

`benchmarks/speed/families.py`, on one core of a Xeon with AMX whose other cores were busy. These are positions a second, as the slowest and the fastest of three turns, and the ratios of the medians.
First with the `vnni` kernels:

| Shape | Engine | PEFT, float32 | PEFT, bfloat16 | Over float32 | Over bfloat16 |
| --- | --- | --- | --- | --- | --- |
| Llama 3.2 1B | 296 to 349 | 90 to 93 | 223 to 250 | 3.7 | 1.51 |
| Granite 4 350M | 1,812 to 1,885 | 494 to 553 | 835 to 1,190 | 3.6 | 1.99 |
| Phi-4-mini | 168 to 210 | 52 to 58 | 127 to 160 | 3.5 | 1.26 |
| Ministral 3 3B | 154 to 170 | 46 to 46 | 109 to 128 | 3.4 | 1.43 |
| OLMo 3 7B | 99 to 114 | 27 to 34 | 80 to 96 | 3.7 | 1.10 |
| Gemma 3 4B | 220 to 234 | 59 to 70 | 182 to 217 | 3.4 | 1.23 |

I had expected float32 to be PEFT's best on a core. In bfloat16 it uses the processor's matrix unit, and the aim of twice its speed was missed at every shape, Llama's too. With [the `amx` kernels](mixers.md), at ca6f345a:

| Shape | Engine | PEFT, float32 | PEFT, bfloat16 | Over float32 | Over bfloat16 |
| --- | --- | --- | --- | --- | --- |
| Llama 3.2 1B | 535 to 810 | 94 to 101 | 208 to 248 | 5.7 | 2.23 |
| Granite 4 350M | 2,065 to 2,818 | 449 to 499 | 758 to 801 | 5.2 | 3.36 |
| Phi-4-mini | 309 to 377 | 52 to 62 | 140 to 153 | 5.6 | 2.24 |
| Ministral 3 3B | 299 to 327 | 51 to 52 | 160 to 183 | 6.0 | 1.93 |
| OLMo 3 7B | 171 to 199 | 31 to 32 | 86 to 98 | 5.5 | 1.97 |
| Gemma 3 4B | 353 to 368 | 57 to 62 | 157 to 187 | 6.1 | 2.21 |

Ministral 3 and OLMo 3 still fall just short of twice PEFT in bfloat16, by less than the turns differ.

**Llama is as fast as it was.** `benchmarks/speed/step.py` ran four times on each side in turn, with `vnni`, in tokens a second:

| | Before, at 061b375e | With every new family, at 7d1b8563 |
| --- | --- | --- |
| Four layers of Llama 3.2 1B | 403, 394, 392, 387 | 404, 392, 396, 397 |
| The small model | 20,224, 20,599, 20,394, 21,569 | 19,880, 20,810, 20,058, 19,780 |

The small model's median is 2.6% lower, which is within the spread of either side.

## What the real model showed, and the random ones had not

- **llama.cpp wrote nonsense** for 17 of 20 questions, since an activation overflowed float16 ([2270](bugs/2270-llama-cpp-wrote-nonsense-where-activations-overflow.md)). Now `ask`, PEFT and llama.cpp agree on all 20.
- Granite's `tokenizer_config.json` names GPT-2's class, which would cut words otherwise than its `tokenizer.json` does. Transformers overrules it, and so must we. All 3,080 test questions then have its tokens, as conversations with and without tools.
- The weights of Phi-4-mini, Ministral 3, OLMo 3 and Gemma 3 4B could not be had. The tests' copies of their settings, and the benchmark's shapes, are from memory and from transformers' defaults.
  A published file may have a setting that is not listed, and is then refused by its name.

## Wrong guesses

- I expected llama.cpp to read OLMo 3's second theta, since it has a key for it. It gives every layer the first, and its logits were 38% of the adapter's effect away. The published models have one theta, and `export-base` refuses others.
- A random model with a tied head and Granite's large embedding only repeats its prompt's last token, so two ways of asking it agree on anything. The test of the commands unties the head.
- **What the next family costs** was measured by adding Granite 3 last: 33 lines added and 18 taken out, with its row in the tests.
