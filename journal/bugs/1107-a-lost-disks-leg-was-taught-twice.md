# 1107. A lost disk's unfinished leg was taught twice

**Found by.** A model, as the remainder of bugs 147 and 471.

**Showed.** A device was wiped in mid-leg. That leg's stored passes entered the replica again, though they were acknowledged once.

**Cause.** Only the lost disk knew which rows the leg had.

**Fix.** A check-in has an encrypted note of the next rows: a place, a length and a hash for each of the first 32 runs. The ledger keeps that of each device's latest leg. A disk that is told of the leg replays the rows that the hashes prove. Under ε nothing changes, since such a disk parks all.

It does not cover a leg of an earlier release, or a run of which the new disk lacks the end.

**Test.** The two tests of a lost disk in `tests/device/test_recounting.py`.

**Cost.** 16 bytes, and 12 for each run, in each check-in and assignment, and twice that in each device's state. The note's length tells a server how many runs there are, as a bookmark's does. One field each in `Assignment`, `Taught`, `Device` and two messages.
