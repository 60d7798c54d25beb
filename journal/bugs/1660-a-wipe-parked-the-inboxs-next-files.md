# 1660. Under ε, a wipe in mid-leg parked the inbox's next files

**Found by.** A model reading the fix of bug 805.

**Showed.** A device was wiped in mid-leg. The next day's file in its inbox was parked, though no disk had seen it. So was any named batch.

**Cause.** The new disk could not tell which batches the lost leg had, and each file of an inbox is a named batch.

**Fix.** Under ε a check-in's encrypted note is a Bloom filter of the names of the disk's unsaved batches, and of those that it doubts itself. A disk that hears of the leg parks only batches with such a name. It goes by names and not by content, since a batch that comes again may have grown.

**Test.** The last two in `tests/device/test_spent.py`.

**Cost.** 144 bytes in each check-in and assignment under ε, and a column in `examples.db`. A new name is parked by chance once in about 30 if the lost disk had 100 unsaved batches. All are if an earlier release began the leg.
