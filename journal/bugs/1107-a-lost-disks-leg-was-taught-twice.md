# 1107. A lost disk's unfinished leg was taught twice

**Found by.** A model, as the remainder of bugs 147 and 471.

**Showed.** A device was wiped in mid-leg. That leg's stored passes entered the replica again, though they were acknowledged once.

**Cause.** Only the lost disk knew which rows the leg had.

**Fix.** A check-in has an encrypted note of the next rows: a place, a length and a hash for each of the first 256 runs. A leg ends with the last of them: at first the note had 32 and the leg went on, so that of 80 batches of one example, 7 were taught twice where the note was cut to 20. Long runs are cut into 16 parts, so an earlier state of a file proves all but its last part. The ledger keeps that of each device's latest leg. A disk that is told of the leg replays the rows that the hashes prove. Under ε nothing changes, since such a disk parks all.

**Left.** Lines are taught twice if they are in a part of which the new disk lacks the end, which is at most 256, or if their file's beginning has changed, or an earlier release began the leg.
That release left no record of the leg's rows. In the other cases a file that went on differently has the same hashes in the note, and to replay a line that was never taught would acknowledge it unlearnt. A hash of each line would tell, at 24 KB in every check-in and assignment for 4,096 rows. That was not built.

**Test.** Those of a lost disk in `tests/device/test_recounting.py`. One is expected to fail.

**Cost.** A device with over 256 runs hands in an update for each 256. 16 bytes, and 12 for each run or part (208 for one long file, and 3,088 at most), in each check-in and assignment, and twice that in each device's state. The note's length tells a server how many runs there are, as a bookmark's does. One field each in `Assignment`, `Taught`, `Device` and two messages.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). A leg names ranges of the list, which has each line's hash. So the new disk replays whatever is left of the leg's lines, in any file. A leg that an earlier release began on a lost disk has no list, so that disk parks all.

**Test.** `test_a_lost_disks_leg_is_replayed_from_whatever_is_left_of_its_file` in `tests/device/test_recounting.py`. It replaces those above.
