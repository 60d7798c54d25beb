# 787. A conversation loses its tools and reasoning, and its end token is doubled

**Showed.** The chat template did not write `tools` or `reasoning_content`. They were left out, and `fleettune check` said nothing. An answer that spelt its end token got two.

**Found by.** A model running a pilot on real data, on `66e4b0a1`.

**Cause.** `_check_all_is_written` looks only for contents and calls. `Encoder` guards the end token of a pair and of a text, but not of a conversation.

**Open.** No fix was tried.

**Test.** Expected failures in `tests/device/test_open_bugs.py`.
