# 768. llama.cpp ran Phi-3.5 with other RoPE factors

**Found by** a model reading the software that the project builds on.

**How it showed.** With the manual's command, a small LongRoPE model gave PEFT's first token for 9 of 40 prompts.

**Cause.** llama.cpp picks the long factors if its context is long, and takes its context from the file. Only the short ones are trained.

**Fix.** The file gives the original context.

**Test.** `test_a_long_rope_models_context_is_the_one_whose_factors_were_trained`.

**Cost.** A longer context needs `-c`, and then has factors that were not trained.
