# 272. A second `retire` left no note, and a restore brought the cluster back

**Showed.** With `authority/` on a full disk, `retire` took effect and said that it could not write its note. Room was made and the command was given again. A restore of an earlier backup then said that the retirements still held, and the cluster was back.

**Found by.** A tester of [the fix for an interrupted retirement](238-an-interrupted-retirement-was-undone-by-a-restore.md).

**Cause.** That fix took the advance note to replace the second command's note, but a full disk refuses the advance note too. Its test passed on the advance note alone.

**Fix.** `retire` of a cluster that has ended notes the retirements before it is refused, as it did before.

**Test.** `test_a_restore_keeps_a_retirement_that_was_killed_after_its_record`, whose repeated command now has no advance note to rest on.

**Cost.** None.
