# 471. A leg that is cut off before an upgrade is taught again

**Showed.** Release 0.1.0's servers lost power in mid-round, and were upgraded. One device had 81 examples' passes stored and no receipt. It trained them again in the next round, at full weight (seed 702, rows U17 and R17). They were acknowledged once.

**Found by.** [The promise check](../promise-check.md#one-worker-for-each-machine).

**Cause.** A replay needs the device's note of which examples a leg had, and 0.1.0 kept none. This is the last of bug 147.

**To see it.** The night `upgrade` of `make promises`, in some runs. It has no test of its own, since it needs the old release.
