# 51. A slow lane's task dies in silence

**Showed.** A device that froze twice trained nothing more that night.

**Found by.** The review of `850ef65`.

**Cause.** A short call shortened the lease on a channel that a long call was using. The channel was closed under it, gRPC raised `CancelledError`,
and the task group took that for an ordinary cancellation.

**Fix.** A channel is idle only with no call on it. A duty that ends in a cancellation which nobody asked for fails its server, which is started afresh.

**Test.** `tests/wire/test_long_calls.py`.

**Cost.** None.
