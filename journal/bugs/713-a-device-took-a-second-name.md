# 713. After a rekey or a restore, a depot's device took a second name

**Showed.** A depot's device that had once been wiped was given its depot's token after a `rekey` or a restore, as the runbook said. It got a second name, all its examples counted twice, and each round waited for its first name.

**Found by.** A model testing the operator's tools, on `66e4b0a1`.

**Cause.** As in [bug 712](712-a-revoked-key-joined-under-another-name.md), the name was derived from the key. The device read its notes only when it had no key, and only those of the present authority.

**Fix.** A depot's token gives a key the name of that depot which the ledger has for it. Every join also carries the names that the device has had, from its certificate or else its notes, and the coordinator refuses any other as `has_a_name`, before it records anything. A note of another authority counts if the ledger has that name, which tells a `rekey` from another deployment.

After a restore the ledger may not know the key. The device then needs a token for its whole name: if a depot's were enough, any neighbour could take that name.

**Test.** `tests/security/test_one_name.py`.

**Cost.** Two fields in `JoinRequest`. A device that moves to another deployment, which has a device of its former name, must have its notes removed. The refusal names them.
