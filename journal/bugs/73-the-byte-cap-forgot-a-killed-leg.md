# 73. The byte cap forgot a killed leg

**Showed.** A device that was killed in mid-leg, or could not write its update, spent 12 MB under a cap of 6.

**Found by.** The review of `850ef65`.

**Cause.** The count was written as a leg began, and each restart or retry went back to it.

**Fix.** Bytes are booked on disk before they are spent, a fiftieth of the cap ahead, and what is left over is given
back when the night ends or the device is stopped. A retry in the same process keeps the count that it has.

**Test.** `tests/device/test_setbacks.py`.

**Cost.** Under a cap, up to fifty more small writes a night. A kill costs what was booked and not spent: a step and an
update, or the rest of an adapter's download, and a fiftieth of the cap.

Counting alone was not enough: a device that could not write its update trained the same leg until its cap was spent. After
a failed write it now tries one of the same size before it begins a leg.
