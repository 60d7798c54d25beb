# 95. A token without an embedding reached training

**Showed.** An example that spells a special token beyond the model's vocabulary, as Gemma 3 1B's `<image_soft_token>`
is, was encoded with an id that has no row in the embedding.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Nothing compared ids with the vocabulary's size.

**Fix.** The example is skipped, with a reason. A model whose end token or ordinary added tokens lack embeddings is
refused.

**Test.** `tests/model/test_as_transformers.py`, `test_an_example_with_a_token_that_has_no_embedding_is_skipped`.

**Cost.** None.
