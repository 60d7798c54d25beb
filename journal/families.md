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

## What the real model showed, and the random ones had not

- **llama.cpp wrote nonsense** for 17 of 20 questions, since an activation overflowed float16 ([2270](bugs/2270-llama-cpp-wrote-nonsense-where-activations-overflow.md)). Now `ask`, PEFT and llama.cpp agree on all 20.
- Granite's `tokenizer_config.json` names GPT-2's class, which would cut words otherwise than its `tokenizer.json` does. Transformers overrules it, and so must we.
- The weights of Phi-4-mini, Ministral 3, OLMo 3 and Gemma 3 4B could not be had. The tests' copies of their settings, and the benchmark's shapes, are from memory and from transformers' defaults.
  A published file may have a setting that is not listed, and is then refused by its name.

## Wrong guesses

- I expected llama.cpp to read OLMo 3's second theta, since it has a key for it. It gives every layer the first, and its logits were 38% of the adapter's effect away. The published models have one theta, and `export-base` refuses others.
- A random model with a tied head and Granite's large embedding only repeats its prompt's last token, so two ways of asking it agree on anything. The test of the commands unties the head.
- **What the next family costs** was measured by adding Granite 3 last: 33 lines added and 18 taken out, with its row in the tests.
