# 921. After a restore, a night that was rolled back is trained again

**Showed.** A backup was made on Monday. Tuesday taught a harmful answer, and was rolled back. After a restore, the next night trained Tuesday's 876 examples again and was released. Nothing warned.

**Found by.** A model testing the operator's commands.

**Cause.** The note of a rollback does not say which examples were set aside. A device trains again every row after the backup's position.

**Open.** No fix was tried. A backup that is made after the rollback avoids it.

**Test.** An expected failure in `tests/ops/operator/test_open_bugs.py`.
