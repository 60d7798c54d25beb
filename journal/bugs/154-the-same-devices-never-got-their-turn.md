# 154. If the fleet's downloads took over a day, the same devices never got a release

**Showed.** With downloads of two days, half of 100 devices had no turn in 14 nights.

**Found by.** A search of the device and the model's readers.

**Cause.** A device's turn came from its name alone, and each night's release began the turns again.

**Fix.** Turns are drawn anew for each release.

**Test.** `tests/device/test_fetches.py`.

**Cost.** None.
