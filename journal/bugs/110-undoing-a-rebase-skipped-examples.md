# 110. Undoing a rebase left examples untrained, and called them saved

**Showed.** A device trained Monday's 40 examples, and after a rebase Tuesday's 40. The rebase's backup was restored. The
device took Tuesday's for saved and never trained them, though no version had them. Restoring a backup that an earlier
restore had abandoned can do the same.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A device took the ledger's position for a place in its own history. That holds only if the backup is from
the era in which the device last trained.

**Fix.** `Hello` names the backup's era. A device that last trained in another empties its inventory, and finds what is
saved from the bookmark.

**Test.** `tests/ops/operator/test_restoring_another_history.py`.

**Cost.** A field in the state, in `Hello` and in a device's notes. After such a restore, which includes a second one
of the same backup, a device loses its held-back examples and may report some lines as unsure, as after a lost disk.
