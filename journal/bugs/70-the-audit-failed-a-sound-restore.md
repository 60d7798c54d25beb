# 70. The audit failed a sound restore, and gave no verdict after a torn line

**Showed.** After a restore, the audit found examples counted twice and versions that never existed. Half a line in one history stopped it altogether. It saw none of bugs 1 to 8.

**Found by.** The review of `850ef65`.

**Cause.** An archive held both the undone records and those that replaced them, and nothing marked the restore. A torn line was taken for another format.

**Fix.** The transcript has a `restored` line. The audit leaves out what it undid, and calls that not checked. It skips half a line and reads the one that follows it, and takes an unreadable file for a gap. For bugs 1 and 8 it now checks weights, allowances and lost legs.

**Then:** an archive's file that had been left empty, as by a copy to a full disk, was read as a stretch in which nothing happened, and gave breaches. It is a gap now.

**Test.** `tests/lab/audit/test_deployments.py`, which restores a backup from every point of three nights, and `test_pulls.py`.

**Cost.** One more kind of line in the transcript.
