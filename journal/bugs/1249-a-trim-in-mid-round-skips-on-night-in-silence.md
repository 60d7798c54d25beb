# 1249. A `trim` in mid-round skips `on_night` in silence

**Found by.** A model testing the operator's tools.

**Showed.** The night had no report, the command did not run, and no log said so.

**Cause.** A night whose opening had gone was passed over, and then noted as done.

**Fix.** `on_night.log` names it, and the server's log points there.

**Left.** The night still has no report. One from part of its records would have false totals, and R26 covers only nights that the store has.

**Test.** `test_a_night_whose_opening_was_trimmed_is_named_in_the_log`.

**Cost.** None.
