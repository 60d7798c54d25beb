# 1029. A new day's log was taken for the last one, mended

**Found by.** A model testing devices.

**Showed.** Each of four canned notes was followed by a line that is no example. 40 of Monday's 300 were called saved, and never trained.

**Cause.** Any number of lines could stand where a broken one was, so Sunday's file had only to be a subsequence of Monday's.

**Fix.** Where lines repeat, and more have come than broken ones have gone, it is not taken for a mend. Under another path, any that have come are too many. With broken lines in more places than before, the file is new. Otherwise the matching lines are parked.

The first fix compared broken lines with runs of them, and a tester passed it with ten to a run.

Two new files still look like a mend: one with only distinct lines, and one under the same path with no more new lines than broken ones have gone. Each must have all of the last one's lines, with others only where broken ones were.

**Test.** `test_a_new_day_of_repeating_lines_is_not_taken_for_the_last_one_mended`.

**Cost.** In a file whose lines repeat, parting two that ran together, or mending and renaming at once, parks the saved ones, until `fleettune queue drop`.
