# 55. Full disks stalled a device, and misled the operator

**Showed.** A device whose disk was full for two seconds stood still for a minute, and then reported only what it had
saved since. `status` said that a store node with a full disk was waiting for its peers.

**Found by.** The review of `850ef65`.

**Cause.** The pause after a setback was a fixed minute, and the night's count lived in an object that each try made
anew. The node's disk probe threw its errors away.

**Fix.** The pause begins at 2 s and doubles to 20 s. A try begins with a write, and a leg with a look at the room for
its update, so a disk that stays full costs no training. The count comes from the position at which the round began,
which is in the notes. The probe keeps its error and looks at the room, and the node's health says that first.

A disk that filled while a device stayed for its last releases ended it with a traceback, and is now named in one line.

**Test.** `tests/device/test_setbacks.py` and `tests/ops/launch/test_vitals.py`.

**Cost.** A store node with under 64 MB free calls itself unwell before a write has failed.
