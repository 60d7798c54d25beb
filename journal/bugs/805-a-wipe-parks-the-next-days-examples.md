# 805. Under ε, a wipe in mid-leg parks the next day's examples too

**Showed.** A device that had saved a leg was wiped in the next. It rightly parked what was left. The next night it also parked new examples, which no disk can have trained.

**Found by.** A model testing privacy.

**Cause.** The new disk parks all as it catches up. It then has nothing left, so the coordinator does not tell it of the unfinished leg. It is told once it has new examples. It has no note of that leg, so `park_taught` parks all again.

**Fix.** Under ε a coordinator tells of the leg even if nothing is left, so both parkings fall on the same examples.

The second parking had also caught a batch that was added again after the wipe. So named batches are still parked, through the first later round that has any new examples. Nothing on the new disk says whether the lost leg had such a batch. That now also covers a wipe in a device's very first leg.

**Test.** The last two in `tests/device/test_spent.py`.

**Cost.** Under ε, a device's last check-in asks its cluster's owner once more. The next day's named batches needed `fleettune queue train NAME`, until bug 1660 was mended.
