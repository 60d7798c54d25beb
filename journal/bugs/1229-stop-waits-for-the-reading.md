# 1229. SIGTERM waited for the whole reading of the data folder

**Showed.** With 9,000 files of one example each, the device ended 72 and 80 s after SIGTERM.

**Found by.** A model testing the device.

**Cause.** The reading never looked at the stop flag.

**Fix.** It looks before each file and line, and before each file in the two comparisons that are quadratic in the files. The next reading goes on as after a kill.

**Test.** `tests/device/test_stopping.py`.

**Cost.** None. The reading is no faster.
