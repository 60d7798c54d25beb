# 251. A device hung on SIGTERM

**Showed.** A device that was sent SIGTERM as it downloaded the model had not ended 400 s later. Seen once.

**Found by.** The test suite: `test_a_device_that_is_waiting_stops_from_another_thread_and_on_sigterm`.

**Cause.** The handler set an event, and ran in the thread that waits on it, which holds the event's lock as each wait begins and ends. That deadlock can be forced. The hung process was not examined, so it is only inferred that this was its cause.

**Fix.** The handler sets the event from another thread.

**Test.** `tests/device/test_sigterm.py`.

**Cost.** None.
