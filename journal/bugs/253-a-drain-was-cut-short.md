# 253. A reload, or one signal that came twice, cut a drain short

**Showed.** SIGHUP killed every server of a `fleettune up` that was letting its legs end. `timeout`, which passes its SIGTERM on twice, ended a device before it had handed in. Nothing acknowledged was lost, but the steps were trained again.

**Found by.** A tester of devices.

**Cause.** Any second signal meant "at once".

**Fix.** SIGHUP does not. Nor does a signal within a second of the first for a device, or a fifth of one for `up`.

A tester of this fix found that a device which ended just as that second did was killed by its own timer, which is now cancelled.

**Test.** `test_neither_a_reload_nor_a_signal_that_comes_twice_at_once_cuts_a_drain_short`, and `tests/device/test_stopping.py`.

**Cost.** None.
