# 471. A leg that is cut off before an upgrade is taught again

**Showed.** Release 0.1.0's servers lost power in mid-round, and were upgraded. One device had 81 examples' passes stored and no receipt. It trained them again in the next round, at full weight (seed 702, rows U17 and R17). They were acknowledged once.

**Found by.** [The promise check](../promise-check.md#one-worker-for-each-machine).

**Cause.** A replay needs the ledger's count of a leg's stored examples, and the device's note of which they were. Neither converter made its half.
The first account said that 0.1.0 kept no such note, which was wrong: its inventory has each queued line's position, synced before any pass, and its history says where each leg began.

**Fix.** The converters make both. If the device had read its files again since that leg, the order may be another, so it trains them anew: a wrong replay would save examples that were never taught.

**Left.** A leg that 0.1.0 had itself given up before the upgrade is in its ledger's state no more. That release would have trained it again too (bug 147), and so does this one.

**Test.** `test_a_leg_that_lost_power_before_its_receipt_is_replayed_and_enters_the_adapter_once`, on the release's own fixture, and three in `tests/upgrade/test_device_folders.py`.
