# 2002. An untrained end token gave a release that never stops

**Found by.** A model trying other projects' public bug reports.

**Showed.** With a template that ends a turn in a spare token, released answers were right, and then ran on. No command said so.

**Cause.** The head is frozen, and the rows of tokens that were never trained are alike.

**Fix.** `init`, `rebase` and `check` refuse a token that can never be likelier than not, and name another. Devices skip conversations if such a template comes later. An answer that does not stop is never counted as right ([the bound](../served-tokens.md#end-tokens-2002)).

**Test.** `tests/model/test_end_token.py`, and `test_an_answer_that_does_not_stop_is_wrong_whatever_it_goes_on_with`.

**Cost.** One reading of the head in those commands and when a coordinator starts: 0.15 s for SmolLM2-135M.
