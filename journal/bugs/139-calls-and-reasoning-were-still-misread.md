# 139. Under other templates, calls were still not scored, and reasoning was dropped

**Showed.** Generated conversations under TRL's 220 templates, after the fix of bug 67. Under Qwen 3.5's and 3.6's an earlier call
had an empty span. Under Gemma 4's a tool's answer was scored. A turn's `reasoning` or `thinking` did not reach a template that
calls it otherwise, as it does in transformers.

**Found by.** A search of the device and the model's readers.

**Cause.** A call was found by its tool's name only if the template wrote no content beside it.

**Fix.** A call is always found by the name. Its span is then checked on a tagged copy, and the example is skipped if it lacks a
call or has another turn. Reasoning goes to the template under both names. Gemma 4's templates, whose models are not supported,
leave text beside a call unscored, since they write it after the tool's answer.

**Test.** `tests/model/test_marks.py`.

**Cost.** A few more renderings for each turn with a call.
