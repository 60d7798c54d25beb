# 1262. A blurred centre let another task in, night after night

**Showed.** Small simulated fleets trained a run in another task's cluster on every night. This is part of K10, and the rest is open.

**Found by.** A model measuring small fleets.

**Cause.** A centre was made once, of the fingerprints at hand. With 150 examples it is too noisy for other work to be sure that it is not its own.

**Fix.** At the end of a census, the leader averages in the fingerprints of later nights. [The trials](../small-fleets.md#centres-that-sharpen).

**Test.** `tests/coordinator/test_sharpening.py`.

**Cost.** Devices place their examples again when a centre moves. The ledger gets a noisier copy for each move. The leader holds up to four of a device's fingerprints for each blurred centre, in memory.

**Since 0.4.0.** Sharpening and its test are gone. By default [a small fleet declares its tasks](../declared-tasks.md), whose centres have no noise: see `tests/coordinator/test_declared_tasks.py`.
