# 200. Honest repeats were taken for a near copy, and a true one was missed

**Showed.** A device had 1,500 notes, and a daily file of 40 scans drawn from 200. From about the seventh day most of each day's scans were unsure. On a device with many such scans, a sorted copy of 200 notes was trained again. So was a file shuffled among as many new lines.

**Found by.** A tester of the fix for near copies.

**Cause.** That fix took the share of repeats over the whole device, so the notes hid the scans' repeats, and the scans excused the notes'. It also took any overlap of over half for a copy, which two days' work from one list has, and none of half or less.

**Fix.** A copy is a file of whose new lines 95% are in others, or that has 95% of another's. The usual repeats are those of the matched lines, of the files that they lie in, and of the new file itself: any of them may explain the match.

**Test.** `test_honest_repeats_are_trained_on_a_device_whose_other_lines_never_repeat`, `test_a_near_copy_is_unsure_on_a_device_whose_other_lines_repeat`, and `test_a_near_copy_beside_its_original_is_unsure` among more new lines.

**Cost.** A copy that both lacks and adds over 5% is trained again, which is open. In 695 generated histories of honest repeats, none had more lines left out than with no search for near copies.
