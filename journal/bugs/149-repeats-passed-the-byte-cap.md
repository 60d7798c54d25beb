# 149. What a device repeated passed its byte cap

**Open** in part: a device's calls for the next round can pass the cap.

**Showed.** With its aggregator's answers lost, a device sent its whole update again without end. Steps that were late more than
once or taken again, and calls while it waited for a slot, passed the cap too. An application's `fetch` was not counted.

**Found by.** A search of the device and the model's readers.

**Cause.** The cap was asked once for each step and each update, and never for a repeat.

**Fix.** It is asked before every try. An update that it has no room for stays on disk, and is sent first in the next round,
before any reading. A `fetch` leaves its count in the state folder, and the device spends that much less.

**No fix.** Calls for the next round can still pass it. The cap runs until a round opens, which may be any time later, and a
device learns of that only by asking, so no number of bytes is sure to be enough. A `fetch` is still never refused, as
`docs/releases.md` promises. To call less often once the cap is spent would only lessen it, and the device would miss short rounds that are opened by hand.
Calls that grow ever rarer still add up without end, and calls that stop leave the device out of every later round. A line that is held open for the coordinator to call on needs packets to stay open.
Renewing the cap by the device's clock would bound a day's bytes, but would let it spend several caps between two rounds. So whatever the device does, a long enough wait passes the cap or shuts it out.

**Test.** `tests/device/test_byte_cap.py`, in which `test_a_device_that_waits_for_the_next_round_keeps_to_the_cap` is expected to fail.

**Cost.** At its cap, a device's last update may be saved a night later, and a device that runs out while it waits to measure does
not measure.
