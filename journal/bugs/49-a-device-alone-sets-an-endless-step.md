# 49. A device that is alone for 15 s sets steps of minutes

**Showed.** Ten devices that called after it saved nothing in 100 s.

**Found by.** The review of `850ef65`.

**Cause.** A step's waits are multiples of the usual turnaround, which had no upper limit, and a step that has begun takes no newcomer.

**Fix.** No turnaround above 7 s counts as usual, so the quick lane waits under 30 s for a gradient. Slow lanes have limits too. A rule that one device is not
"usual" would have been beaten by two.

**Test.** `test_devices_that_have_a_cluster_to_themselves_cannot_make_its_steps_endless`, in `tests/split/test_idlers.py`.

**Cost.** A device that needs over 21 s for a gradient is slow, and gets the light plan, even if its whole cluster is like it.
