# 1520. After a new rule, held-back lines of an earlier export were not made again

**Found by.** A model testing devices.

**Showed.** Under `--files unique`, a new rule for secrets erased the held-back examples for good, though each line was in the present export. Later nights were not measured, and so not released.

**Cause.** Their text was sought only in the file that had gone.

**Fix.** It is read from an equal line of any file that is there, as for `retrain`. A night none of whose lines is in a readable file in that round is noted, and sought again in each later round while it could still count. No release waits for it. A night of which some lines were found goes on with those.

**Test.** `test_after_a_new_rule_lines_are_held_back_again_from_a_later_export`, and `test_after_a_new_rule_lines_are_held_back_again_though_their_file_is_away_for_a_night`.

**Cost.** One pass over the rows, if any such file has gone, in each of those rounds.
