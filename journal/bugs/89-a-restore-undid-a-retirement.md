# 89. A restore undid a retirement

**Showed.** Restoring a backup from before a `retire` trained and served that cluster again.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** The retirement was only in the records that the restore lost.

**Fix.** `retire` and `task` note in `authority/` which clusters are in use, and which has taken each retired one's centres. `Restored` carries the retirements since the backup. A cluster is known by its name and the time of its founding, since another history gives the name again. If the backup lacks the heir, the devices found a new cluster rather than join another task's.

**Test.** `tests/ops/operator/test_restoring.py`, `test_late_commands.py`.

**Cost.** A file in `authority/`, and a field each of `Restored` and `Cluster`. A restore is no longer a way to undo a `retire`: `task` is.
