# 57. Clocks going back opened a second round

**Showed.** With a window from 22:00 for four hours, New York's last night of summer time had two rounds.

**Found by.** The review of `850ef65`.

**Cause.** The time since the opening was a difference of wall clocks, and was compared with the ledger's real seconds.

**Fix.** Both ends are turned into real instants first. A time that occurs twice opens at the first, and one that is skipped opens an hour later.

**Test.** `tests/coordinator/test_schedule.py`.

**Cost.** None.

**A hole, mended.** Every half hour's opening time held through both changes in nine zones. But a wall clock that was set back by over a minute, or a new leader's
that was so far behind, still opened a second round. A round now records the opening time that it is for, which costs the ledger a field.
