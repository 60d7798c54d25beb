# 905. Four uploads that broke off locked a device out

**Showed.** A device's connections broke in mid-upload four times, and its split server was not told. For minutes it then got only "too many calls at once".

**Found by.** A model testing the core, on `66e4b0a1`.

**Cause.** Each dead call waited up to ten minutes for the rest of its request, and counted towards the device's four.

**Fix.** A call that is one too many also ends those of its device that are still being read, so that the next try is let in.

**Test.** `test_calls_whose_requests_broke_off_do_not_lock_their_device_out`, in `tests/wire/test_door.py`.

**Cost.** More than four clones that call one server at once may make one another send again.
