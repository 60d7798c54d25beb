# 1826. An edit and another `--field` together had a whole file acknowledged again

**Found by.** A model testing devices.

**Showed.** One line of a saved file was corrected, and the device was started with another `--field`. Of 200 lines, 384 were acknowledged, in silence. Either change alone was safe.

**Cause.** A file is known under other fields only if it has all of its former lines in order. Otherwise its lines were compared with its path's saved ones by digests of two different readings, of which none is equal.

**Fix.** While such a file has untrained lines, it is also read by the fields of its earlier states. Lines that then equal saved ones are unsure.

**Left.** A line of the earlier state that was not yet saved is trained from the new one, but is also reported as vanished. By reading, a cut-off leg's passes over it are not replayed either. No fix was tried for these.

**Test.** `test_a_trimmed_file_has_its_saved_lines_doubted_under_other_fields`, and the one after it. `test_a_waiting_line_that_is_trained_under_other_fields_is_not_called_vanished` is expected to fail.

**Cost.** That file is parsed once more for each earlier set of fields, at each reading until its unsure lines are settled and the rest trained.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). A waiting line or a cut-off leg's line that has left its reading is paired with an equal one, by the fields that read it.

**Test.** `test_a_file_that_is_edited_as_its_fields_change_has_no_line_trained_twice_or_called_vanished` in `tests/device/test_catching_up.py`. It replaces those above.
