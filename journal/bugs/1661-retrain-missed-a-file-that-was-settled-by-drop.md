# 1661. `retrain` missed a large rewritten file that was settled by `queue drop`

**Found by.** A model reading the fix of bug 1223.

**Showed.** A file was rewritten three times, and its unsure lines were dropped each time. Once the device had forgotten the first state's rows, an order trained none of its lines, and a restore called them erased as it trained them.

**Cause.** A saved row that was to be forgotten changed places only with a copy, which only `unique` and copied files have.

**Fix.** It also changes places with an equal line that was dropped for its sake. The bookmark then tells of that file's saved lines by their new rows.

**Test.** `test_lines_of_a_forgotten_file_are_known_by_those_that_were_dropped_as_their_equals`.

**Cost.** `fleettune queue` then counts such lines as saved, not dropped.
