# 1102. A restore lost forgotten followed lines in silence

**Found by.** A model that read the code.

**Showed.** Lines whose file had gone and whose rows were forgotten were in no count, after a restore had undone their training.

**Cause.** Only forgotten rows of the queue were counted.

**Fix.** Followed ones are too, and are reported as erased.

**Test.** `test_forgotten_followed_lines_that_a_restore_undoes_are_reported_as_erased`.

**Cost.** About 20 bytes for each leg, for ever. Such a line is reported even if a copy of it is still there, and is trained.
