# 24. A used folder was taken for this one's

**Showed.** `archive` called another deployment's folder up to date. `emulate --cluster` printed an old run as new, and with `--out .` enrolled its devices in the real ledger.

**Found by.** The review of `850ef65`.

**Cause.** An archive was known only by its numbers, and a run only by a `cluster.toml` in its folder.

**Fix.** An archive's files name the store in which their ledger began, which `Restored` carries over. A run's folder holds a hash of its workload and settings until it is over, and only that run may rejoin it.

**Test.** `tests/ops/operator/test_backups.py`; `tests/lab/emulator/test_bad_input.py`.

**Cost.** An archive's file names are longer. `Restored` and the state have one more field each.
