# 86. A link to a store node can end unseen

**Showed.** Read, and then forced: after an error of a kind that it did not expect, a link was never dialled again, and nothing was logged.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Nothing awaits the task that keeps the link connected.

**Fix.** It logs any such error, and dials again.

**Test.** `test_a_link_to_the_store_is_dialled_again_after_any_failure`, in `tests/wire/test_long_calls.py`.

**Cost.** None.
