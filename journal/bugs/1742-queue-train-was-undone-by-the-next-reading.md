# 1742. `queue train NAME` was undone by the next reading

**Found by.** A model testing the fix of bug 1563, which caused it.

**Showed.** Under `unique`, after a new `--field` and an export with a new name, 40 lines that the user had freed were parked again each night.

**Cause.** A file with waiting lines took over the states of a former export's, which were still parked.

**Fix.** A line that the user has called new takes none.

**Test.** `test_parked_lines_that_the_user_calls_new_are_trained_though_a_former_export_has_them_parked`.

**Cost.** None.
