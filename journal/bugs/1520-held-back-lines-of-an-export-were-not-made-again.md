# 1520. After a new rule, held-back lines of an earlier export were not made again

**Found by.** A model testing devices.

**Showed.** Under `--files unique`, a new rule for secrets erased the held-back examples for good, though each line was in the present export. Later nights were not measured, and so not released.

**Cause.** Their text was sought only in the file that had gone.

**Fix.** It is read from an equal line of any file that is there, as for `retrain`. A line that is in no readable file in that round is not sought again.

**Test.** `test_after_a_new_rule_lines_are_held_back_again_from_a_later_export`. The last test of that file is expected to fail, for a file that is away in that round.

**Cost.** One pass over the rows, if any such file has gone.
