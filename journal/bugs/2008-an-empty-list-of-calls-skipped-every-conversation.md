# 2008. An empty list of calls had every conversation skipped

**Found by** a model, from other trainers' public reports.

**How it showed.** Under Llama 3's and Mistral's templates, a plain answer with `"tool_calls": []` was skipped as one that the template refuses.

**Cause.** Those templates ask whether the field is there, and not whether it is empty.

**Fix.** `model/tidying.py` removes an empty list of calls, and gives a call's null content as an empty text. The line's digest [stays as it was](../accounting-for-fields.md).

**Tests.** `test_a_conversation_as_a_tool_saves_it_gives_the_clean_ones_example[empty calls]` and `test_an_empty_list_of_calls_does_not_reach_the_template`.
