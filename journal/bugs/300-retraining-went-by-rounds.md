# 300. `retrain` trained the wrong examples, or none

**Showed.** A round that was released after its order was trained twice, as was the part of a round after a rollback. A second `--except` undid the first, and came too late for a device that had read the order.
The advice named one of several rounds that were set aside. Under `unique`, a later export gave 0 of 95. Retrained rows passed for the device's latest work, moved new rows to another cluster, and outlived `forget`.

**Found by.** A tester, through the real commands.

**Cause.** An order was a round, was checked only when it was given, and its rows were as any new ones.

**Fix.** Devices are told of the stints that are set aside now, by their legs, and drop what is no longer ordered. Such rows keep their cluster, and take their text from any equal line. Exceptions add up, and `--round` is optional.

**Test.** Those of orders in `tests/device/test_queue.py` and `tests/ledger/test_set_aside.py`.
