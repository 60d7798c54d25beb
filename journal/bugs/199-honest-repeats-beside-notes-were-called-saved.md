# 199. Honest repeats were called saved on a device that also had free text

**Showed.** A device had 2,000 notes, and a file of 40 scans drawn from 200 that was replaced each day. By the twentieth day 36 of the 40 were called saved and never trained, in silence. With many scans instead, a file of notes that was sorted was trained again.

**Found by.** The author of the second fix for near copies.

**Cause.** Scattered matches with lines that had left were judged by the whole device's share of repeats.

**Fix.** They are judged by the share in the files that they were in. Unless nearly all of the new lines match, the device's share may still explain them, since a few small files may have no repeats by chance.

**Test.** `test_honest_repeats_of_a_replaced_file_are_trained_on_a_device_whose_other_lines_never_repeat`, and `test_a_file_that_is_sorted_is_not_trained_again_on_a_device_whose_other_lines_repeat`.

**Cost.** A file that is mostly repeats and is shuffled is now trained again, and counted as `repeated`, whatever else the device has. In generated histories of such devices, 0.4% of the honest lines are still left out, against 71%.
