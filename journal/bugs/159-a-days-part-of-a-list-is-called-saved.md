# 159. A day's part of a list is called saved if its file replaces the day before's

**Mended** by [an identity for each example](../example-identity.md). No line of a rewritten file is called saved for its content. Those that equal saved ones are unsure, and `--files replace` trains them. Test: `test_with_replace_each_days_file_is_trained_whole_and_once`. What follows is of release 0.1.0.

**Showed.** Each day's file had 60 of 100 items, once each, and replaced the last. The lines that an earlier day also had were called saved, and not trained.

**Found by.** The author of the second fix for near copies.

**Cause.** No line repeats within a file, so no repeats are usual. A file that was filtered, sorted and added to gives the very same digests, and must not be trained again.

**Fix.** Content cannot tell the two apart, so the device no longer guesses. Matches that are only part of a former file are unsure if their order is broken, or new lines lie among them, more often than once in 8 lines.
They are neither trained nor called saved, and `status` names the device. An `"id"` on each line removes the doubt.

**Was still open.** They are trained only after `--retrain-unsure`. A day that has nearly all of the day before's lines, or a part of them in the same order with few new ones among it, is still called saved.
That is just what sorting, filtering or editing a saved file gives, and doubting it would leave no rewritten file saved.
`test_a_days_part_of_a_list_is_trained_though_its_file_replaces_the_day_befores` and `test_nor_is_any_if_each_day_has_nearly_all_of_the_list` are expected to fail.

**Test.** `test_none_of_a_days_part_of_a_list_is_called_saved_before_it_is_trained`, and `test_a_rewritten_file_that_keeps_its_order_or_all_its_lines_leaves_no_doubt` for the other side.

**Cost.** A saved file that is both filtered and reordered, or of which more than about one line in 8 is rewritten, is now unsure. Its device is not "done" until those lines are deleted.
