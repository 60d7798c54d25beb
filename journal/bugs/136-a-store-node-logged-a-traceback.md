# 136. A store node logged a traceback

**Showed.** `Future exception was never retrieved`, with a `ConnectionResetError` in a handshake. The node went on.

**Found by.** The promise check.

**Cause.** A gate gave up a call to a peer just as the peer hung up. uvloop had begun the handshake, and nobody was yet waiting for its result.

**Fix.** The gate connects first, and then asks for the handshake.

A node that was stopped while it answered a peer logged another, with a `CancelledError`: Python 3.11 does so for a handler that is cancelled. It now just ends.

**Test.** `tests/store/test_gate_calls.py` tries the two events at every turn of the event loop.

**Cost.** None.
