# 1563. After a new `--field`, saved lines that reached an export late were acknowledged again

**Found by.** A model testing the fix of bug 1404.

**Showed.** Under `unique`, a round read an export that was half written. The next saved 171 examples, where 114 was right.

**Cause.** Only a new file was read by the former fields.

**Fix.** So is a known one that has lines that wait. A line that equals a saved one by the former fields is that one, since the device never stored what the new fields add. So a new line with a new `id` can pass for a saved one that no export has any more.

**Test.** `test_saved_lines_that_reach_an_export_late_are_known_under_other_fields`.

**Cost.** Such a file is read once more while the device remembers files that were read by other fields.
