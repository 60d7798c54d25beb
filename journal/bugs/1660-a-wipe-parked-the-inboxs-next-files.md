# 1660. Under ε, a wipe in mid-leg parked the inbox's next files

**Found by.** A model reading the fix of bug 805.

**Showed.** A device was wiped in mid-leg. The next day's file in its inbox was parked, though no disk had seen it. So was any named batch.

**Cause.** The new disk could not tell which batches the lost leg had, and each file of an inbox is a named batch.

**Fix.** Under ε a check-in's encrypted note is a Bloom filter of the disk's unsaved examples and their batches' names, and of those that it doubts itself. A disk that hears of the leg parks only batches with such a name, and such examples of other named batches. Names alone were bug 1726.

**Test.** The last two in `tests/device/test_spent.py`.

**Cost.** 2,064 bytes in each check-in and assignment under ε, and a column in `examples.db`. By calculation, a new example or batch is parked by chance once in 200 if the lost disk had 1,000 unsaved examples, and once in 13 with 3,000. All are from 16,000, or if an earlier release began the leg.
