# 50. A lost key stayed valid

**Showed.** After a name was enrolled again, the lost key still got tickets, and moved that name's position and bookmark.

**Found by.** The review of `850ef65`.

**Cause.** Servers knew a device by the name in its certificate alone.

**Fix.** The ledger keeps the hash of each key that has joined under a name. Coordinators and aggregators refuse all but the latest as they do a revoked device, the old key's leg is void, and its old token gets it no certificate. A rebase keeps the list.

**Test.** `tests/security/test_lost_key.py`.

**Cost.** 32 bytes of state for each key, and a certificate parsed for each new caller.

**A hole, mended.** Restoring a backup from before the second enrollment brought the lost key back. A key that had joined after the backup was accepted for ever, even once it was replaced.
`enroll` now notes a second token beside the authority, a restore shuts out those names' keys, and coordinators accept only a key that the ledger knows. So after a restore such a device needs
a new token, even if its second one was never used, and `restore` names it.
