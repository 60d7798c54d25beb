# 2100. A wiped voter with nothing left to train never said that it had no vote

**Showed.** In an emulated fleet of 20, a device came back on an old disk after its last leg. Both nights were `incomplete` for want of its vote.

**Found by.** The emulator's tests, once [silence counted as an objection](../silence-is-not-consent.md). Before that, the wait gave it up after 10 s and nothing showed.

**Cause.** The ledger had its word that it would vote. The new process had neither held-back examples nor work, so it saw no reason to call. The fix of 137 covered only a device that found the round closed.

**Fix.** A device that has ever saved an example offers its vote. The coordinator lets one go at once if it has said in this round that it holds nothing back.

**Test.** `test_a_wiped_device_that_has_trained_before_still_calls_to_say_that_it_has_no_vote`, and `test_it_leaves_adapters_and_the_cost_of_every_role` in the emulator.

**Cost.** One call a night from a device that has lost its held-back examples.
