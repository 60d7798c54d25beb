# 1225. Each mend has a retrained night trained again

**Found by.** A model testing devices.

**Showed.** Night 2's 114 examples were rolled back, ordered and trained again. After one broken line was mended, the next night saved 115 in place of 1, and so again after each further mend or change of `--field`.

**Cause.** The fix of 1160 copies each ordered row whose number is no copy's source. A mended file has new rows, and the copies still named the old ones. A row's number was taken for the example, as in 1222 and 1223.

**Fix.** When a row passes its state to its heir, all that names the row moves too: copies, their text's origin, legs and unsaved passes (`stand_ins.py`).

**Test.** `test_ordered_lines_are_trained_once_more_however_often_their_file_is_mended`.

**Cost.** Two scans of the rows for each mended file.
