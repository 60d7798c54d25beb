# 165. A state folder from before a restore or a rebase trained saved examples again

**Showed.** A device trained 192 examples after a rebase. Its state folder then went back to a copy from before the rebase, and all 192 were
acknowledged a second time, in silence. A restore did the same, and a second clone is in that state after any restore.

**Found by.** A tester of the clients.

**Cause.** [Bug 110](110-undoing-a-rebase-skipped-examples.md)'s fix took the ledger's position for a place in the disk's own history whenever the backup was of the disk's era. That holds only until
the device has saved something in the new one.

**Fix.** The ledger notes each device's position at a restore, and `Hello` gives it. A disk goes back to there, or to 0, before it reads anything, and learns the rest from the
bookmark. That also covers an inventory that was only inherited, which had a rule of its own. To empty the inventory instead would have made a clone train its own saved examples again.

**Test.** `tests/ops/operator/test_restoring_another_history.py`, and `test_a_clone_that_comes_second_to_a_restored_ledger_trains_just_what_was_undone`.

**Cost.** A field for each device in the state, and one in `Hello`.
