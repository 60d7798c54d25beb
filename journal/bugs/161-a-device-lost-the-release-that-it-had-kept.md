# 161. A rollback or a restore took away the release that a device had kept

**Showed.** A device kept the first night's release, since it had measured the second's to be far worse. A rollback to the released version handed it that very one. A backup and a restore left it with no adapter. `status` said both times that nothing changes on it.

**Found by.** A tester of the operator's tools.

**Cause.** A rollback ended all withholding, whatever its target. And after a restore a device kept only its cluster's present release.

**Fix.** A review keeps the names of those from whom it was withheld, and a rollback to it leaves them so. After a restore a device says which weights it has, and keeps them if the present release is withheld from it, and the ledger has those as released and not withdrawn.

**Test.** The last two of `tests/coordinator/test_rollback_reaches_devices.py`.

**Cost.** One more field in a request for an adapter, and those names in 30 reviews.
