# 1232. Under `--files unique`, a wiped device trained its export again if that came a round late

**Showed.** 228 examples were saved where 114 is right, and none was parked.

**Found by.** A model testing the device.

**Cause.** Only catching up parked, and only the files that were there then.

**Fix.** Every reading judges the files against the spans that are still sought. Under `unique`, one with such a span's path or one of its known lines is parked. See [the decision](../files-that-change-across-a-loss.md).

**Test.** `tests/device/test_files_changed_across_a_loss.py`.

**Cost.** The new lines of that export are parked with the old, once.
