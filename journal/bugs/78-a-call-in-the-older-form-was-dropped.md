# 78. A call to a tool in the older form was dropped

**Showed.** An assistant's turn with text and a `function_call` was trained as its text alone.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Templates write `tool_calls` only, and nothing looked at the older field.

**Fix.** The line is broken, and the reason says where the call belongs.

**Test.** `tests/model/test_marks.py`, `test_a_call_in_the_older_form_is_not_dropped`.

**Cost.** Such lines must be rewritten before they train.
