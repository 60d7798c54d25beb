# 1522. `forget --all` stopped no followed line from being trained

**Found by.** A model testing devices.

**Showed.** It said that it had erased 8 examples, and 1,824 followed lines that waited were trained that night. Its help says that they never are.

**Cause.** It chose only rows with a stored text.

**Fix.** The untrained lines of the files that were there at the last reading are dropped too. Lines that the device has yet to read, and the files, are not touched.

**Test.** `test_followed_lines_that_wait_are_never_trained_once_all_is_forgotten`.

**Cost.** To train such lines after all, give them to `fleettune add`.
