# 137. A verdict waited for a wiped device

**Showed.** A cluster whose two devices had been wiped waited over four minutes for its verdict, though both were running again.

**Found by.** A walk through the known faults.

**Cause.** A device that had no held-back examples never offered to measure, so it could not say that it had none.

**Fix.** A device that finds the round closed offers once, whatever it has.

**Test.** `tests/device/test_wiped_witness.py`.

**Cost.** One call when a device starts between rounds.
