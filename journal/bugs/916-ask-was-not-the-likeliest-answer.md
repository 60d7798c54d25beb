# 916. On a real model, `ask` did not always print the likeliest answer

**Found by** a model testing devices.

**How it showed.** On SmolLM2 it differed from PEFT on 6 of 32 answers, where llama.cpp matched all.

**Cause.** It multiplied in int8.

**Fix.** It computes in float32. The verdict and `evaluate` still round, which may change their greedy answers too. That is a lead, and was not measured.

**Test.** `test_a_real_models_answer_is_not_rounded`.

**Cost.** `ask` gives up what rounding gained, which the changelog of 0.2.0 put at up to 18 times. On SmolLM2-135M it peaks at 520 MB for 97, which a tester reported as 986.
