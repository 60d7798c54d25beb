# 252. A deleted copy left its original unsure

**Mended** by [an identity for each example](../example-identity.md). A copy begins with all that was read of its original, so its lines are the same examples, and neither is unsure. Test: `test_a_copy_is_trained_once_and_leaves_no_doubt_when_either_file_is_deleted`. What follows is of release 0.1.0.

**Showed.** A saved file was copied within the data folder, and appended to before the next reading. Its saved lines were then unsure, even after the copy was deleted, and `--retrain-unsure` trained them twice.

**Found by.** A tester of devices.

**Cause.** A device knows files by content. It took the copy for the original, which it fits better, and never looked at an unsure line again.

**Fix.** In a file with ids, an unsure line takes the place of the saved line whose position it has copied, once that has left the folder.

**Was open** without ids. The device then sees just what it would if yesterday's file had been renamed, today's had begun with the same work done again, and yesterday's were then deleted. To call those lines saved would lose them, so they stay unsure.

**Test.** `test_a_growing_files_saved_lines_are_sure_again_once_its_copy_is_deleted`, an expected failure without ids.

**Cost.** None.
