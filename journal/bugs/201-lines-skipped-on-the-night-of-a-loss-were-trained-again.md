# 201. Saved lines that were skipped on the night of a loss were trained again

**Showed.** A device lost its state folder, and on that night its `--finder` raised, so every line was skipped. On the next, all 192 saved examples were acknowledged
again, in silence. A lower `token_limit` did the same to the long lines.

**Found by.** A tester of the clients.

**Cause.** A bookmark described a file without its skipped lines, and was sought in the file without that night's, as if they were always the same.

**Fix.** A span's length and its ends are those in the file as it stands. Its sum is tried without tonight's skipped lines, and with them. Wherever new lines become unsure, skipped ones do too.

**Test.** `test_saved_lines_that_are_skipped_on_the_night_of_a_loss_are_not_trained_again`.

**Cost.** A line that was always skipped is counted as unsure among unsure neighbours. To delete skipped lines between the last update and a loss now changes a file, as deleting any others does.
