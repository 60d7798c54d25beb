# 78. A call to a tool in the older form was dropped

**Showed.** An assistant's turn with text and a `function_call` was trained as its text alone.

**Cause.** Templates write `tool_calls` only, and nothing looked at the older field.

**Fix.** The line is broken, and the reason says where the call belongs.

**Test.** `tests/model/test_marks.py`, `test_a_call_in_the_older_form_is_not_dropped`.

**Cost.** Such lines must be rewritten before they train.
