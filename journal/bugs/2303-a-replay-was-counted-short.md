# 2303. A replay was counted short, and the audit called that a breach

**How it showed.** In an emulated night with faults, a disk was wiped while its last update, of 38 examples, was being sent. `fleettune audit` then said that the update "counts examples that its device does not have". Nothing was lost or doubled.

**Cause.** The new disk planned to hold two of those 38 back, and recorded 36 as usable. The replay rightly took all 38, since the replica had learnt them.

**Fix.** A device plans to hold back only rows that are no part of its replay.

**Test.** `test_a_replay_is_counted_whole_though_its_lost_disk_held_none_of_its_lines_back`.
