# 63. A rotated file lost its task

**Showed.** `chat-a.jsonl.1` did not match `--task chat='chat-*.jsonl'`, and trained another adapter.

**Found by.** The review of `850ef65`.

**Cause.** Patterns were matched against the present name only.

**Fix.** They are also matched against the name before rotation, and the names of links. At first a link to a
folder did not count, since only its first name was listed. Now up to eight are.

**Test.** `tests/device/test_once.py`, `test_a_rotated_file_keeps_its_task`.

**Cost.** None.
