# 1045. A second restore brought a replaced key back

**Found by** a model testing the operator's tools.

**How it showed.** A device joined between two backups. The older was restored, and the device enrolled with a new key. Once the newer was restored, its lost key saved examples.

**Cause.** A token was noted only if the present ledger knew a key of that device.

**Fix.** After any restore, every token for a whole name is noted.

**Test.** `test_a_restore_doubts_a_key_that_was_replaced_in_a_history_which_did_not_know_its_device`.

**Cost.** After a restore, `enroll` must be able to write in `authority/`.
