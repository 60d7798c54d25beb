# 1722. After a wipe and another `--field`, a file that came a night late was acknowledged again

**Found by.** A model testing the fix of bug 1662.

**Showed.** 93 of a card's 100 lines were acknowledged twice, since another file had been read first.

**Cause.** The doubt ended with the first reading that had any file.

**Fix.** Each span that is still lacking then parks the first file that comes to its path.

Until then it also parks the first files with a rotated name of that path.

**Left.** A late file under any other path, or older than the spans, is acknowledged again. The bookmark has only a hash of the former fields, so the device cannot compute any hash that it holds, and the file looks like a new one. A fix needs the fields themselves in the bookmark, which is a change of its format and size. That was not built.

**Test.** `test_a_file_that_comes_a_night_later_than_others_is_parked_under_other_fields`. `test_a_late_file_is_parked_under_other_fields_though_no_span_has_its_path` passes for a rotated name, and its other cases are expected to fail.

**Cost.** A new file at such a path is parked once, and so are the first rotated ones.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). The list has the fields of each reading, so a late file is read by them too.

**Test.** `test_a_file_that_comes_late_after_a_loss_is_known_under_other_fields` in `tests/device/test_catching_up.py`. It replaces those above.
