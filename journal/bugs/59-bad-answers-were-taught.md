# 59. Answers that were marked as bad were taught

**Showed.** `"label": false` beside `messages`, and `"weight": 0` in `conversations`, were ignored. A call to a tool
that the template does not write was taught as an empty answer.

**Found by.** The review of `850ef65`.

**Cause.** Each mark was looked for in one shape, and nothing checked what the template had written.

**Fix.** Marks are checked after the shape is known, and only true or 1 lets an answer through. A conversation is
rendered once more with a tag on each turn and call, and is skipped if a tag is missing.

A second look found more marks that were taught: one on a part of a turn's content, `train_detail`, `loss_mask`, a line's
`"train": false`, and a weight spelt `"0.00"` or `"-1"`. They count now.

**Test.** `tests/model/test_marks.py`.

**Cost.** One more rendering of each conversation. A `label` that is a category beside a completion now makes the line
broken. Under Mistral's templates a conversation with a system prompt is skipped, since they drop it.
