# 1022. An old disk put `adapter` back on the former task

**Showed.** The link had moved to a task that the application named. Yesterday's disk came back, and 40 of 40 right answers became 0, for good.

**Found by.** A model testing devices.

**Cause.** A device heeded the ledger's note of its link only if it had no link, and then overwrote the note.

**Open.** Commit `a28e639e` had a device count its link's moves, and follow the ledger's note if that had the higher count. It cured this, and was taken back, since clones share one note (bug 1088). An old disk, and a clone whose twin has moved on, have the same files and the same ledger. A machine's id would part only those clones that have their own. The link moves again once the application names the task for new examples.

**Test.** An expected failure, `test_an_old_disk_does_not_put_the_link_back_on_the_former_task` in `tests/gate/test_mishaps.py`.
