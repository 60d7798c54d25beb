# 1022. An old disk put `adapter` back on the former task

**Showed.** The link had moved to a task that the application named. Yesterday's disk came back, and 40 of 40 right answers became 0, for good.

**Found by.** A model testing devices.

**Cause.** A device heeded the ledger's note of its link only if it had no link, and then overwrote the note.

**First fix, undone.** Commit `a28e639e` had a device count its link's moves, and follow the ledger's note if that had the higher count. Clones share one note, so each dragged the others along (bug 1088).

**Fix.** The count is back, and the note also says who wrote it: a hash of the folder's path, the host's name, the machine's id and its network cards' addresses. A device follows only its own note. A coordinator does not let an old disk overwrite it first.

**Test.** `test_an_old_disk_does_not_put_the_link_back_on_the_former_task` and `test_an_image_at_the_same_path_follows_a_move_only_on_the_same_machine`, beside that of 1088.

**Cost.** About 10 bytes in a hello. The link leads nowhere until that task's release has come.

**Left.** An old disk at another location is a clone in every respect, and a clone with all four the same is an old disk. A twin's report also replaces the note.
