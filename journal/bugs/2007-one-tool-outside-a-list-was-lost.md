# 2007. One tool outside a list was lost

**Found by** a model, from other trainers' public reports.

**How it showed.** The template wrote the mapping's keys, "type" and "function", so a call was trained without its tool.

**Cause.** Any value of `tools` was given to the template.

**Fix.** `model/tidying.py` makes a list of one, and refuses `tools` that are not JSON objects. The line's digest [stays as it was](../accounting-for-fields.md).

**Tests.** `test_a_conversation_as_a_tool_saves_it_gives_the_clean_ones_example[one tool]`.
