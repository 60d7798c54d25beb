# 1023. A device that was wiped at the upgrade still trained twice

**Found by.** A model testing devices.

**Showed.** 379 of 300 examples were saved: from a file with a newly broken line in its middle, and from a table with an indented cell.

**Cause.** The fix of 962 looked only for spans that begin a file. That of 933 kept no place for an indented row.

**Fix.** Every unmatched span is looked for in 0.2.0's reading of each file. An indented row keeps its place.

**Test.** The last two in `tests/upgrade/test_lines_read_anew.py`.

**Cost.** None.
