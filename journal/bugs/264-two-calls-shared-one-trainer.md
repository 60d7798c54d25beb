# 264. Two calls at once on one trainer called unsaved examples saved

**Showed.** Two threads each gave one `Trainer` 600 examples. Both calls returned 600 of 600, and the servers had 1,048.

**Found by.** A tester of devices.

**Cause.** Each call kept its own account in the same files, and both returned the latest of either.

**Fix.** A second call is refused, as a second process is.

**Test.** `test_a_trainer_refuses_a_second_call_while_it_trains`.

**Cost.** None.
