# 1171. An empty round waits for outdated devices

**Found by** a model testing the fix of 1122.

**How it showed.** One device of two ran 0.2.0, and the other had nothing to train. The round stayed open, and `status` named no wait.

**Cause.** The ledger does not know when an outdated device last called, so 1122 guesses from their number.

**Open.** No fix was tried. Record that call in each round. The fix of 1122 stays, since that bug cost a fleet its night, and this round has nothing to train.

**Test.** An expected failure, `test_an_empty_round_does_not_wait_for_a_device_that_has_called_in_it_as_outdated`.
