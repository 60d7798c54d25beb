# 2009. A silent Hub hung a command, though the model was cached

**How it showed.** With a mirror that accepts connections and says nothing, `check --model NAME` printed nothing and never ended.

**Cause.** The Hub's client asks for a model's commit and files with no timeout.

**Fix.** Those requests get `HF_HUB_ETAG_TIMEOUT`, and after any failure the cache is tried. [The options](../outside-services.md#the-hub).

**Test.** `test_a_cached_model_needs_no_answer_from_the_hub`, in `tests/ops/operator/test_models_by_name.py`.

**Cost.** `huggingface-hub` must be version 2 or later.
