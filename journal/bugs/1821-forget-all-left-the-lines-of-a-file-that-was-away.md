# 1821. forget --all left the lines of a file that was away

**Found by.** A model testing the fix of bug 1522.

**Showed.** 200 lines were read and waited. Their card was out for one round, in which `forget --all` was run. With the card back, 192 were trained.

**Cause.** It dropped only the lines of files that were there at the last reading.

**Fix.** It drops the lines that are listed as vanished too.

**Test.** `test_lines_whose_file_is_away_are_never_trained_once_all_is_forgotten`.

**Cost.** None.
