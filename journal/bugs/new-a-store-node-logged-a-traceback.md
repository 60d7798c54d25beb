# NN. A store node logged a traceback

**Showed.** `Future exception was never retrieved`, with a `ConnectionResetError` in a handshake. The node went on.

**Cause.** A gate gave up a call to a peer just as the peer hung up. uvloop had begun the handshake, and nobody was yet waiting for its result.

**Fix.** The gate connects first, and then asks for the handshake.

**Test.** `tests/store/test_gate_calls.py` tries the two events at every turn of the event loop.

**Cost.** None.
