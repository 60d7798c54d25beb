# 2004. A template cut an answer's reasoning in silence

**Found by.** A model trying other projects' public bug reports.

**Showed.** `<think>...</think>` inside an answer was not trained, and `check` ended with 0. Llama 3.2's template likewise dropped the text beside a call.

**Cause.** Only the end of a turn's content was looked for, and only the name of a call.

**Fix.** What is scored must hold all of the turn's content, its reasoning, and its calls with their arguments, or the line is skipped. Reasoning goes on from a prompt that has opened it. A pair or a text whose end token has a new line after it no longer gets a second.

**Test.** `tests/model/test_served_tokens.py`.

**Cost.** One more rendering for a turn with a call or a reasoning field.
