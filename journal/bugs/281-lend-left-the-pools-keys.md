# 281. `lend` left the pool's keys behind

**Showed.** After a SIGTERM while it waited for the store, they stayed in the rented machine's temporary folder.

**Found by.** A tester of devices.

**Cause.** No signal was handled until the servers started.

**Fix.** From before the keys are unpacked, SIGTERM and SIGHUP end the wait, and the folder is removed.

**Test.** `test_a_machine_that_is_stopped_while_it_waits_for_the_store_keeps_no_keys`.

**Cost.** None.
