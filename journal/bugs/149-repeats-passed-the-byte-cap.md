# 149. What a device repeated passed its byte cap

**Showed.** With its aggregator's answers lost, a device sent its whole update again without end. Steps that were late more than
once or taken again, and calls while it waited for a slot, passed the cap too. An application's `fetch` was not counted.

**Found by.** A search of the device and the model's readers.

**Cause.** The cap was asked once for each step and each update, and never for a repeat.

**Fix.** It is asked before every try. An update that it has no room for stays on disk, and is sent first in the next round,
before any reading. A `fetch` leaves its count in the state folder, and the device spends that much less.

Calls for the next round have [a reserve](../company-networks.md#the-byte-cap), and are spaced so that it lasts 36 hours. No number of bytes is enough for an endless wait, so a longer one takes 3.3% of the cap a day.

**Test.** `tests/device/test_byte_cap.py`.

**Cost.** At its cap, a device's last update may be saved a night later, and a device that runs out while it waits to measure does
not measure.
