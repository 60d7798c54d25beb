# 2271. The lab's judge left out Gemma 2's cap on logits

**Showed.** `lab/scoring/heldout.py` gave another loss for Gemma 2 than transformers does. No verdict or `evaluate` uses it: only benchmarks and the lab's commands do.

**Found by.** Reading it while adding Granite, whose logits are divided by a constant.

**Cause.** To spare the prompts' logits, it calls the decoder and the head apart, and so missed whatever transformers does after the head.

**Fix.** It applies the divisor and the cap from transformers' own configuration.

**Test.** `test_both_scorers_give_transformers_own_loss`, for every family.
