# 48. One device stalls every step, and is never called slow

**Showed.** A device that sent two empty gradients at once, and a sound one late, more than halved its cluster's passes.

**Cause.** Any `Backward` with the right stamp counted as a turnaround, and a gradient that never came counted as none.

**Fix.** A pass has one turnaround, which ends with a sound gradient. One that has missed its step counts from then on. Refused calls no longer hold a window open.

**Test.** `test_a_device_that_misses_its_deadline_is_seen_to_be_slow`, in `tests/split/test_idlers.py`.

**Cost.** None. A device that answers just inside the deadline, or misses one in three, still sets its lane's pace, as an honest one of that speed does.

**Open.** Such a device makes steps wait two or three times as long. No tighter limit was tried: it would put honest devices of that speed on the light
plan, which needs its cost in learning measured. `test_a_device_that_dawdles_does_not_set_the_quick_lanes_pace`.
