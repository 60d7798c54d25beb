# 1100. Mending a copy took its original out of the bookmark

**Found by.** A model that added copies in progress to the seeded histories.

**Showed.** A file with a broken line had a copy, and the copy was mended or completed. After a lost disk or a restore, the original's lines were acknowledged again.

**Cause.** `move_spans` dropped each span that matched the mended file's former rows. The original has the same hashes.

**Fix.** A span that any other file matches is kept.

**Test.** `test_mending_a_copy_leaves_its_original_in_the_bookmark`, in `tests/device/test_copied_files.py`.

**Cost.** One more of the bookmark's 24 spans.
