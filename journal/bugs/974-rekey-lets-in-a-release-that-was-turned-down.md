# 974. `rekey` made a device take a release that it had turned down

**Showed.** After the runbook's steps for stolen keys, 40 of 40 right answers became 0.

**Found by.** A model testing the fixes to adapters.

**Cause.** A device with new keys deleted its adapters and findings, since a thief may have given them. It then compared the release with the base model.

**Open.** Commit `1dd47c47` kept each adapter until the ledger, under the new keys, had been asked about its hash. It was taken back: a thief's adapter then stayed in use until the first hello, against `test_a_device_that_lost_all_of_its_keys_trusts_nothing_that_it_was_told_under_them`. Still to try: keep the files, but take the links away until the ledger vouches for them.

**Test.** An expected failure, `test_new_keys_leave_a_device_the_adapter_that_the_ledger_vouches_for_under_its_true_number`.
