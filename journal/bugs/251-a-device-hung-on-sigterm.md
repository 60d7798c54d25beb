# 251. A device hung on SIGTERM

**Showed.** A device that was sent SIGTERM as it downloaded the model had not ended 400 s later. Seen once.

**Found by.** The test suite: `test_a_device_that_is_waiting_stops_from_another_thread_and_on_sigterm`.

**Cause.** The handler set an event, and ran in the thread that waits on it, which holds the event's lock as each wait begins and ends. That process was not examined, but a tester of devices then caught the same deadlock 4 times in 1,821 signals, in an application whose own handler called `Trainer.stop()`.

**Fix.** `Trainer.stop()` sets a flag, and waits for no lock. A first fix had mended only `fleettune device`.

**Test.** `tests/device/test_stopping.py`.

**Cost.** None.
