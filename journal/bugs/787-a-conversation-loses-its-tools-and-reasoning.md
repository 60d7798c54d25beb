# 787. A conversation loses its tools and reasoning, and its end token is doubled

**Showed.** The chat template did not write `tools` or `reasoning_content`. They were left out, and `fleettune check` said nothing. An answer that spelt its end token got two.

**Found by.** A model running a pilot on real data, on `66e4b0a1`.

**Cause.** `_check_all_is_written` looks only for contents and calls. `Encoder` guards the end token of a pair and of a text, but not of a conversation.

**Fix.** A conversation is skipped, with the cause, if its text would be the same without its tools or without a scored turn's reasoning. `--field NAME=` passes either over. An answer loses an end token of its own if the template writes one.

**Test.** `tests/model/test_unwritten.py`.

**Cost.** Such lines wait until the user passes the field over. Qwen 3's template drops the reasoning of all but the last answer, so its earlier turns need `"weight": 0`. A line with tools or reasoning is rendered twice more.
