# 1701. `--earlier-answers leave-out` trained some of the old answers

**Found by** a model testing the fix of 1620.

**How it showed.** The night before a change of answers was unmeasured, or had been withdrawn by a rollback that was then undone. The rebase trained its 150 examples a device.

**Cause.** The old answers were taken to end with the last night that had passed.

**Fix.** They end with the night before the change, whatever its verdict.

**Test.** Both cases are in `tests/ops/operator/test_outdated_answers.py`.

**Cost.** An unmeasured night that already had the new answers is parked too.
