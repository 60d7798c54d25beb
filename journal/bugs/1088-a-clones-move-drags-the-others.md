# 1088. One clone's move to another task took the others with it

**Showed.** A clone's application named another task. The original's `adapter` then moved there too, unmeasured, and its answers were wrong. No release had this bug.

**Found by.** A model testing the fix of 1022.

**Cause.** That fix took a newer note in the ledger for the sign of an old disk, but clones share one note.

**Fix.** It is undone. This bug needed no fault, and 1022 needs an old disk.

**Test.** `test_a_clones_move_to_another_task_does_not_move_the_originals_link` in `tests/gate/test_mishaps.py`.

**Cost.** 1022 was open again, until the note said who wrote it.
