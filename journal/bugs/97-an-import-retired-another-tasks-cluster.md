# 97. An import retired another task's cluster

**Showed.** `task --from` retired the nearest unnamed cluster, also if that did a twin of the task. Killed between its two records, it left both clusters in use, and could not be given again.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** It guessed from a few examples whose place the adapter was to take.

**Fix.** It retires nothing, and writes one record. If an unnamed cluster looks like the task, it asks the operator to retire or name that one first.

**Failed attempts.** Retiring only a cluster that is alone in being near still took a lone twin for the task, 30 times in 30. The pairing does not tell them apart either: with three devices, its cosine to twenty examples was -0.14 to 0.20 for the task, and -0.14 to 0.15 for the twin.

**Test.** `tests/ops/operator/test_importing.py`.

**Cost.** One more command for such an import. `task --json` has no `replaced`.
