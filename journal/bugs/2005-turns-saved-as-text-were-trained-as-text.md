# 2005. Turns that were saved as text were trained with their brackets

**Found by** a model, from other trainers' public reports.

**How it showed.** A table that pandas wrote taught the model to answer `[{'role': 'assistant', ...}]`, and `check` ended with 0.

**Cause.** Any two strings were a plain pair.

**Fix.** `model/tidying.py` reads JSON's, Python's and numpy's spellings of a list of turns. If only one of a prompt and its completion is such a list, the line is refused with the option that keeps it as text. The line's digest [stays as it was](../accounting-for-fields.md).

**Tests.** `test_a_conversation_as_a_tool_saves_it_gives_the_clean_ones_example[pandas]` and `test_what_cannot_be_restored_is_refused_with_its_cause`.
