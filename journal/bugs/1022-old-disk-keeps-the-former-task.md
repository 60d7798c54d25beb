# 1022. An old disk put `adapter` back on the former task

**Showed.** The link had moved to a task that the application named. Yesterday's disk came back, and 40 of 40 right answers became 0, for good.

**Found by.** A model testing devices.

**Cause.** A device heeded the ledger's note of its link only if it had no link, and then overwrote the note.

**Fix.** A link that differs from the note may be an old disk's, or a move that the ledger has not heard of, or has lost in a restore. To tell them apart, a device counts its link's moves, and the note has the count. The higher one wins.

**Test.** `test_an_old_disk_does_not_put_the_link_back_on_the_former_task` and the test after it, in `tests/gate/test_mishaps.py`.

**Cost.** A number in the hello, the holdings and the device's memo.
