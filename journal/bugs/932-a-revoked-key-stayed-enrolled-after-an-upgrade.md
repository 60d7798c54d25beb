# 932. A revoked key that had got back in stayed enrolled after an upgrade

**Showed.** [Bug 712](712-a-revoked-key-joined-under-another-name.md) struck under 0.2.0. After the upgrade the revoked machine trained on under its second name.

**Found by.** A model testing that fix.

**Cause.** The key kept its later name, on purpose: an operator who met bug 713 will have revoked an honest device's idle first name, and the two histories look alike.

**Fix.** The operator decides. An upgrade, a restore and a revocation each shut a revoked key out under any other name. That name is not revoked, so the device erases nothing, and goes on once it is enrolled by it.

**Test.** `test_a_revoked_key_that_took_a_second_name_under_an_earlier_release_is_shut_out`, in `tests/security/test_one_name.py`.

**Cost.** Such an honest device needs a new token. A revocation reads every device once.
