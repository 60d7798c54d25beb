# 1234. `forget()` from `on_progress` had the device loop past its byte cap

**Showed.** It read again 1,255 times in three minutes, and spent 6.9 MB under a cap of 4.

**Found by.** A model testing the device.

**Cause.** A `forget` makes the night begin again. That reported the same progress anew, and nothing asked the cap.

**Fix.** The last report outlives a new beginning, and a night that begins again asks the cap first. A `forget` that erases nothing still voids the permits: an earlier one may have been killed half way.

**Test.** `tests/device/test_erasing.py`.

**Cost.** None.
