# 974. `rekey` made a device take a release that it had turned down

**Showed.** After the runbook's steps for stolen keys, 40 of 40 right answers became 0.

**Found by.** A model testing the fixes to adapters.

**Cause.** A device with new keys deleted its adapters and findings, since a thief may have given them. It then compared the release with the base model.

**Fix.** It keeps an adapter if the ledger, under the new keys, knows its hash as a sound release of that cluster, and takes the number from the ledger. It forgets the losses that servers gave it, and measures again.

**Test.** `test_new_keys_leave_a_device_the_adapter_that_the_ledger_vouches_for_under_its_true_number` in `tests/gate/test_mishaps.py`.

**Cost.** A field in the offer. A thief's adapter leaves at the first hello after the join, not just before the join.
