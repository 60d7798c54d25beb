# 472. A device was sent to an unreachable machine's split servers in turn

**Showed.** It stood still for 31 s, though another machine was sound.

**Found by.** The promise check, seed 807.

**Cause.** It was kept only from the server of its last leg, and a machine that nobody reaches always has the most room.

**Fix.** It is kept from all of that worker's servers, if there is another worker.

**Test.** `test_a_device_is_kept_from_the_whole_machine_that_failed_it`, in `tests/coordinator/test_decisions.py`.
