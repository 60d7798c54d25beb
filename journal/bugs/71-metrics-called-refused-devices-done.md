# 71. Metrics called refused devices done

**Showed.** A night in which every device was refused looked complete, so `NightUnfinished` could not fire. Nor could `NightStalled` with no split server.

**Found by.** The review of `850ef65`.

**Cause.** The metric had no state for a refused device. A sum over no series is empty, and not 0.

**Fix.** `fleettune_devices` has the state `refused`, and the alert takes no series for 0.

**Test.** `tests/ops/launch/test_night_metrics.py` and `tests/ops/operator/alerts.test.yml`.

**Cost.** None.
