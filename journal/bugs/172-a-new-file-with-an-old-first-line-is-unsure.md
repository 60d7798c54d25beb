# 172. After a lost disk, a new file with an old one's first line was unsure

**Showed.** A device's daily files all began with the same line. After a lost state folder none of that day's 21 lines was trained. They were reported as unsure, with 21 saved ones.

**Found by.** A review of the tests that the fixes had changed.

**Cause.** [The filter of older files](146-new-files-are-unsure-among-hundreds-of-old-ones.md) knows each by its first line. Their sum tells the new file from them, but not if one of them
was deleted or changed since the last update, or has an unsure line, as a repeated first line can be.

**Fix.** The filter knows a file by its lines up to the first that no other line equals, 8 at most. A second key says that a first line goes on, and only then are the longer
openings tried, so other files are mistaken no more often than before.

**Test.** `test_a_new_file_that_begins_as_all_others_do_is_trained_after_a_loss`, and `test_old_files_that_begin_alike_are_told_from_a_new_one_after_a_loss_though_some_are_gone`.

**Cost.** One more key for each shared first line. An older file that loses its first line of its own before a loss is known only by its samples, as one without a shared line always was.
