# 56. Deep JSON crashed a device, and a pipe hung it

**Showed.** A turn nested 600 deep ended the process with a `RecursionError`. A named pipe called `day.jsonl` blocked it
for ever.

**Found by.** The review of `850ef65`.

**Cause.** Nothing bounded an example's depth, and anything with a data file's name was opened.

**Fix.** A line nested over 64 deep is broken. What is not a regular file is reported as unreadable.

**Test.** `tests/device/test_once.py`, `test_deep_json_and_a_pipe_...`.

**Cost.** None.
