# 1065. A split server's outage during the vote left a sound night unreleased

**Showed.** The only split server was paused across the window's end. The verdict was "too few of its devices measured it", while none could.

**Found by.** A model testing the fix of bug 770, which made it.

**Cause.** Only an outage before the wait began counted as the servers' lateness.

**Fix.** The devices' time counts from when the servers were last unable to serve.

**Test.** `test_devices_have_time_to_vote_after_an_outage_that_outlasts_the_window`.

**Cost.** If no split server comes back, as when lent ones leave with the window, the verdict waits for `coordinator.measure_s`.
