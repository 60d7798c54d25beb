# 184. A reply that was lost after a long wait was not asked for again

**Showed.** On a crowded machine, a device that lost each reply once took 17 passes where 9 were due, and no leg was refused or abandoned.

**Found by.** The test suite. The cause is inferred from those counts, and the test below shows it.

**Cause.** A failed call was repeated until five seconds after it was first made. `Close` waits for a version and may take longer, and then it was not repeated at all. The device handed in an earlier receipt, and trained the rest again.

**Fix.** The five seconds begin at the failure. Only a server's silence counts towards them, so a frozen server costs what it did.

**Test.** `test_a_reply_that_is_lost_after_a_long_wait_is_asked_for_again`.

**Cost.** A device whose server dies during a long call tries it for up to five seconds more, as it does after a short one.
