# 1029. A new day's log was taken for the last one, mended

**Found by.** A model testing devices.

**Showed.** Each of four canned notes was followed by a line that is no example. 40 of Monday's 300 were called saved, and never trained.

**Cause.** Any number of lines could stand where a broken one was, so Sunday's file had only to be a subsequence of Monday's.

**Fix.** Where lines repeat, and more have come than broken ones have gone, it is not taken for a mend. With more broken lines than before, the file is new. Otherwise the matching lines are parked.

A new file that is the last one with no more lines than that had broken, or with only distinct ones, in just those places, still looks like a mend.

**Test.** `test_a_new_day_of_repeating_lines_is_not_taken_for_the_last_one_mended`.

**Cost.** In a file whose lines repeat, parting two that ran together parks the saved ones, until `fleettune queue drop`.
