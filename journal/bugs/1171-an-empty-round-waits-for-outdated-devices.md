# 1171. An empty round waits for outdated devices

**Found by** a model testing the fix of 1122.

**How it showed.** One device of two ran 0.2.0, and the other had nothing to train. The round stayed open, and `status` named no wait.

**Cause.** The ledger did not know when an outdated device last called, so 1122 guessed from their number.

**Fix.** Its first call of each round is recorded. It is then refused, and holds the round open only if another device has been upgraded in that round, which is 1122's case. `open --wait` names those that are awaited.

**Test.** `test_an_empty_round_does_not_wait_for_a_device_that_has_called_in_it_as_outdated`, and the last of `tests/coordinator/test_false_reasons.py`.

**Cost.** One record a round for each outdated device that calls. One that is silent still holds an empty round open, once, as any silent device does.
