# 755. A rollback missed devices in four ways

**Showed.** Withdrawn weights stayed in use on the devices of a task that was retired into the rolled-back one, on a full disk, near the byte cap, and on every device in an open round.

**Found by.** A model testing releases, and another testing devices.

**Cause.** A device looked only at higher numbers, only between nights, and only after it had written its notes. It fell back on the base model for want of room, and not of bytes.

**Fix.** The ledger lists withdrawn weights, and a device asks about its own by their hash. Replies in a round carry the number of the latest command. A device whose disk fails still says hello. Whatever keeps it from the release, an adapter that does nothing stands in. See [the design](../the-right-adapter.md).

**Test.** `tests/device/test_rollbacks.py`, and the tests of withdrawn weights and of a retired task in `tests/gate/test_mishaps.py`.

**Cost.** The protocol rises to 3. A device that lacks the older weights uses the base model until its turn to download. A rollback in mid-round can cost new numbers for the release and the heads. A device on a full disk calls every 20 s.
