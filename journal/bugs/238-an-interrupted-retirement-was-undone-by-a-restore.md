# 238. A restore undid a retirement that was interrupted

**Open** in part: if the interrupted `retire` or `rollback` is not given again.

**Showed.** `fleettune retire` was killed after its record had landed. A second one was refused, and the restore of an earlier backup brought the cluster back.

**Found by.** A tester of the operator's commands, by reading.

**Cause.** The note [that a restore goes by](89-a-restore-undid-a-retirement.md) is written after the record, and the refusal came before the note.

**Fix.** A `retire` of a retired cluster writes the note, and is then refused as before. A second `rollback` was always accepted, and writes its own.

**Still open.** Nothing else writes the note. To write it before the record would only turn the fault round: a restore would then carry out a command that had never taken effect,
and a rollback sets nights aside. That was not tried.

**Test.** `test_a_restore_keeps_a_retirement_that_was_killed_after_its_record`, where what is open is expected to fail.

**Cost.** None.
