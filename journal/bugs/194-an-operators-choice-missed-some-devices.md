# 194. A rollback, a `release` or a restore was confirmed, and devices had the wrong adapter or none

**Showed.** In four ways, with real devices.

- A rollback to the version from before any training reached no device.
- `fleettune release` did not reach a device that trained before it could fetch.
- After a restore that repeated a retirement, the cluster's devices deleted the later adapter and never fetched the backup's.
- A rollback that was taken back gave a withheld device the weights that it had measured to be far worse.

**Found by.** A tester of the fixes to the operator's commands.

**Cause.** In the same order: a release with no weights was taken for no release. Only a rollback was kept in reach by new numbers. A retired cluster's release was announced only after a rollback. A rollback ended withholding, and never put it back.

**Fix.** A release with no weights is offered as the base model, under its number. Whatever the operator chooses has a new number, and is kept in reach until the next verdict. A retired cluster's release is announced to, and kept in reach of, the devices that use it.
A rollback withholds its target from the devices that it failed, unless that would leave them on a withdrawn version.

**Test.** `tests/coordinator/test_rollback_reaches_devices.py`, and `test_a_rollback_to_the_initial_adapter_replaces_the_one_in_use`.

**Cost.** `fleettune release` for a withheld device gives the release another number. Devices that have its weights do not fetch them again.
