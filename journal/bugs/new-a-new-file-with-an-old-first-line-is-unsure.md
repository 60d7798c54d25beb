# NN. After a lost disk, a new file with an old one's first line is unsure

**Open.**

**Showed.** A device's daily files all began with the same line. After a lost state folder none of that day's 21 lines was trained. They were reported as unsure, with 21 saved ones.

**Found by.** A review of the tests that the fixes had changed.

**Cause.** [The filter of older files](146-new-files-are-unsure-among-hundreds-of-old-ones.md) knows each by its first line. Their sum tells the new file from them, but not if one of them
was deleted or changed since the last update, or has an unsure line, as a repeated first line can be.

**No fix was tried.** The filter would have to know a file by more of its opening, though its older part may be a single line.

**Test.** `test_a_new_file_that_begins_as_all_others_do_is_trained_after_a_loss` is expected to fail.
