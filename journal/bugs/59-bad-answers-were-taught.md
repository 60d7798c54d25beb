# 59. Answers that were marked as bad were taught

**Showed.** `"label": false` beside `messages`, and `"weight": 0` in `conversations`, were ignored. A call to a tool
that the template does not write was taught as an empty answer.

**Cause.** Each mark was looked for in one shape, and nothing checked what the template had written.

**Fix.** Marks are checked after the shape is known, and only true or 1 lets an answer through. A conversation is
rendered once more with a tag on each turn and call, and is skipped if a tag is missing.

**Test.** `tests/model/test_marks.py`.

**Cost.** One more rendering of each conversation. A `label` that is a category beside a completion now makes the line
broken. Under Mistral's templates a conversation with a system prompt is skipped, since they drop it.
