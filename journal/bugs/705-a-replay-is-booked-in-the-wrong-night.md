# 705. A replay is booked in the wrong night, so `retrain` teaches it twice

**Showed.** A device replayed night 1's passes in night 2. After a rollback to night 1 and `retrain`, 654 of its examples had moved the head. It has 584.

**Found by.** A model testing the weights on several machines.

**Cause.** The ledger and the device both booked a replay under its own leg. So did the audit and the promise check.

**Fix.** All four book it under the leg whose passes taught its examples.

**Test.** `test_a_replay_is_set_aside_only_with_the_night_that_stored_its_passes`, and `tests/device/test_retraining_a_replay.py`.

**Cost.** A field in the ledger's `Leg`, and one in a device's note of its leg. Replays that 0.2.0 assigned stay where it booked them.
