# 1355. A download that kept its progress was tried ever more rarely

**Showed.** On a link that cut every second piece, six calls fetched three pieces.

**Found by.** A model reading the code.

**Cause.** The fix of 1110 took any failure after a piece had come for a waste of it.

**Fix.** Only a failure that deletes the draft counts.

**Test.** `test_a_download_that_is_cut_and_keeps_its_progress_goes_on_at_each_call`.

**Cost.** None.
