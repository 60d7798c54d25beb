# 1526. SIGTERM waited for the whole inbox

**Found by.** A model testing devices.

**Showed.** With 3,000 small files in its inbox, a device ended half a minute after the signal.

**Cause.** The loop over those files never looked at the flag.

**Fix.** It looks before each.

**Test.** `test_a_stop_does_not_wait_for_the_rest_of_the_inbox`.

**Cost.** None.
