# 50. A lost key stayed valid

**Showed.** After a name was enrolled again, the lost key still got tickets, and moved that name's position and bookmark.

**Cause.** Servers knew a device by the name in its certificate alone.

**Fix.** The ledger keeps the hash of each key that has joined under a name. Coordinators and aggregators refuse all but the latest as they do a revoked device, the old key's leg is void, and its old token gets it no certificate. A rebase keeps the list.

**Test.** `tests/security/test_lost_key.py`.

**Cost.** 32 bytes of state for each key, and a certificate parsed for each new caller. A backup from before the second enrollment does not know of it.
