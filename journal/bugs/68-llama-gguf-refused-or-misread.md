# 68. A Llama GGUF file was refused or misread

**Showed.** Llama 3's tokenizer was refused, and a RoPE scaling without a type was dropped.

**Found by.** The review of `850ef65`.

**Cause.** Only the scaling's type was looked at, and `llama-bpe` was not known.

**Fix.** Linear scaling and Llama 3's tokenizer are converted. Llama 3.1's frequencies are turned back into their
settings, and checked. Any other field of the architecture is refused by name.

**Then:** any field that was zero or false was passed over, so a model with `attention.causal = false` was computed as a causal one. A tokenizer's normalizer
was dropped, and a weight beyond 16 bits became infinite. All are refused now, and only four fields are known to be off at zero.

**Test.** `tests/model/test_gguf.py`, on files that the test writes. No real Llama 3 file was at hand; real SmolLM2 and
Gemma 3 files convert as before.

**Cost.** Converted folders are made again once.
