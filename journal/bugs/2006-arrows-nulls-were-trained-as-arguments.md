# 2006. Arrow's padding of nulls was trained as arguments

**Found by** a model, from other trainers' public reports.

**How it showed.** After a file had been through `datasets`, each call had every tool's arguments as null, and the model was taught to write them.

**Cause.** Only a turn's own null fields were dropped.

**Fix.** `model/tidying.py` drops a null from a tool or from a call's arguments, unless the tool's schema allows null there. The line's digest [stays as it was](../accounting-for-fields.md).

**Tests.** `test_a_conversation_as_a_tool_saves_it_gives_the_clean_ones_example[arrow]` and `test_a_null_argument_is_trained_only_if_its_tool_allows_it_or_it_came_as_text`.
