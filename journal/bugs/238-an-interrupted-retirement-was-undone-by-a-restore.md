# 238. A restore undid a retirement that was interrupted

**Showed.** `fleettune retire` was killed after its record had landed. A second one was refused, and the restore of an earlier backup brought the cluster back. A `rollback` was undone likewise.

**Found by.** A tester of the operator's commands, by reading.

**Cause.** The note [that a restore goes by](89-a-restore-undid-a-retirement.md) was written only after the record.

**Fix.** Each of the two first leaves an advance note in `authority/`, of what it will have done, and a restore goes by that too. The command removes it when it has its verdict.
If it was interrupted and never landed, a later command removes it, once the ledger would refuse the record as too old, and still knows which commands it has seen.

A first fix had a second `retire` write the note, which helped only if the command was given again. That is gone.

**Test.** `test_a_restore_keeps_a_retirement_that_was_killed_after_its_record`, and the three after it, in `tests/ops/operator/test_late_commands.py`.

**Cost.** If the store is lost before any such later command, nothing can tell whether the record had landed. The restore then carries the command out, as the operator had asked,
and another `rollback` or a `task` takes it back. Each command copies the ledger's state once, and syncs one more file.
