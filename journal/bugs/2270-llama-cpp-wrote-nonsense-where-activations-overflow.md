# 2270. llama.cpp wrote nonsense from our GGUF files, where a model's activations overflow float16

**Showed.** With `base.gguf` and `adapter.gguf` of granite-4.0-350m, llama.cpp answered 17 of 20 questions with `????????????`. PEFT and `ask` agreed on all 20.
Every test on random models passed, since their activations are near 1.

**Found by.** Asking the adapter of [the first real night](../families.md) in all three ways.

**Cause.** Every matrix was written in float16, and llama.cpp rounds a product's input to its matrix's type. The input of the third layer's down projection reaches 75,467, and float16 ends at 65,504.
The adapter's first factor has the same input, so a base model in another type would not have helped.

**Fix.** A down projection keeps the type that the model has, and its factors are in bfloat16. It is the only matrix whose input is a product of two unnormed values. llama.cpp now gives all 20 answers.

| On a random model stored in bfloat16 | llama.cpp's distance from PEFT, over the adapter's effect |
| --- | --- |
| Every matrix in the stored type, which was tried first | 1.8%, and 2.6% with large activations |
| **Only the down projections** | under 0.9% for every family |

**Test.** `test_llama_cpp_agrees_with_peft_where_activations_are_too_large_for_float16`.

**Cost.** A model that is stored in float32 has a somewhat larger `base.gguf`. A runtime needs bfloat16, which llama.cpp has on every processor.
