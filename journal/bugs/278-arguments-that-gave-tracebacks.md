# 278. An argument that was not UTF-8, or a vast depot, gave a traceback

**Showed.** `ask`, `revoke` and `status --device` with a word from a Latin-1 terminal, and `enroll --depot` above 2^64.

**Found by.** A tester of the operator's commands.

**Cause.** Nothing checked that they could be encoded.

**Fix.** Every command refuses an argument that should be text and is not UTF-8. Paths are not affected. A depot has at most a thousand million devices.

**Test.** `test_an_argument_that_no_record_could_hold_is_refused` in `tests/ops/operator/test_small_parts.py`.

**Cost.** None.
