# 712. A revoked key joined under another name

**Showed.** A depot's device had once been wiped and enrolled again under its whole name. After its revocation it joined by itself with the depot's new token and the revoked key, got a new name, and saved 95 examples.

**Found by.** A model testing privacy, on `66e4b0a1`.

**Cause.** A depot's token derives a name from the key, and the ledger looked only at that name. A key that is made after a wipe does not give the name that it carries. The device also joined again after any `not_enrolled`, a revocation included.

**Fix.** `State.names` has the one name of each key, and the rule for a `Join` refuses the key under any other. `revoke` notes the keys beside the authority, so a restore of an older backup frees none. A device that hears of its revocation does not join again.

A ledger of 0.2.0 may already have one key under two names: see [bug 932](932-a-revoked-key-stayed-enrolled-after-an-upgrade.md).

**Test.** `tests/security/test_one_name.py`.

**Cost.** About 60 bytes of state for each key. `Restored` has one more field, and `authority/` one more file.
