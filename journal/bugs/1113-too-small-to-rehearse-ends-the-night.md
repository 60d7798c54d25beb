# 1113. A device that was too small to rehearse gave up its own examples for the night

**Showed.** By reading, and in a test with a stand-in coordinator. It was not shown on a real deployment.

**Found by.** A model testing devices.

**Cause.** A device that waits for company in one cluster rehearses in another. If it now lacks the memory for those examples, it is refused as `too_small`. Only a device that had finished passed over that refusal.

**Fix.** The refusal ends any rehearsal, and nothing else.

**Test.** `test_a_device_that_is_too_small_to_rehearse_goes_on_waiting_for_its_own_leg` in `tests/device/test_backing_off.py`.

**Cost.** None.
