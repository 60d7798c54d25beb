# 943. Restoring a backup from mid-round still overwrote that night's report

**Found by** a model a model testing the fixes to the store.

**How it showed.** The report of 285 examples became one of 426, and nothing was in `earlier/`.

**Cause.** The fix of 720 knew a night by its opening, which both histories share.

**Fix.** It is known by the times of its opening, its close and its verdicts.

**Test.** `tests/ops/console/test_reports_after_a_restore.py`.

**Cost.** None.
