# 169. A long pause ended a store node, and could keep the store down

**Showed.** With one store node down, a second was paused for 185 s. It ended as it woke, and [could not restart](109-the-start-gate-waits-when-it-cannot-tell.md) until the first returned. Nothing was lost.

**Found by.** A tester of the store.

**Cause.** The timer of [bug 135's fix](135-a-spin-or-a-hang-in-c-escaped-the-watchdogs.md) cannot tell a pause from a hang.

**Fix.** A store node's gate winds no such timer.

**Test.** `tests/test_threads.py::test_a_store_node_goes_on_after_a_pause_of_any_length`.

**Cost.** A gate that hangs in C is not restarted, as before that fix. It does no arithmetic.
