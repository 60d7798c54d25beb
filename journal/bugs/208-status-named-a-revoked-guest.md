# 208. `status` named a revoked device night after night

**Showed.** A device was revoked during its first night in another cluster. From then on `status` said that nothing changes on it until the operator releases that cluster.

**Found by.** A tester of the operator's tools.

**Cause.** Revoking took it off the list of those that wait, and the verdict put it back, as one of the night's guests.

**Fix.** A revoked device is no guest.

**Test.** `test_a_revoked_guest_does_not_wait_for_a_release`.

**Cost.** None.
