# 1249. A `trim` in mid-round skips `on_night` in silence

**Found by.** A model testing the operator's tools.

**Showed.** The night had no report, the command did not run, and no log said so.

**Cause.** A night whose opening had gone was passed over, and then noted as done.

**Fix.** `on_night.log` names it, and the server's log points there.

**Left.** The night has no report, and `on_night` does not run for it. That breaks no promise, loses nothing and gives no wrong answer: R26 covers only nights that the store still has, the operator has ordered this one's records dropped, and [the manual](../../docs/records.md) says what follows. Its verdict is still in `status` and `versions`. A report from part of its records would have false totals, and to spare the open round would keep `trim` from freeing a store which that round has filled. The script that found it still fails, since it asks that the command run.

**Test.** `test_a_night_whose_opening_was_trimmed_is_named_in_the_log`.

**Cost.** None.
