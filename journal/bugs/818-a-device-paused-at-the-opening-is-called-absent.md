# 818. A device that is paused at the opening is called absent

**Showed.** The `--not-now` file existed when a round opened. `status` had not heard from the device, and never showed its reason.

**Found by.** Models testing pauses.

**Cause.** A paused device waits before each call, even its `Hello`. It gives its reason only at a check-in, so it must have heard of the round first.

**Open.** No fix was tried. The device's own log has the reason.

**Test.** An expected failure in `tests/coordinator/test_open_bugs.py`.
