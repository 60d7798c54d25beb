# 974. `rekey` made a device take a release that it had turned down

**Showed.** After the runbook's steps for stolen keys, 40 of 40 right answers became 0.

**Found by.** A model testing the fixes to adapters.

**Cause.** A device with new keys deleted its adapters and findings, since a thief may have given them. It then compared the release with the base model.

**Fix.** The device moves each adapter aside, so that its links lead nowhere, and asks the ledger, under the new keys, about its hash. If that cluster has offered those weights, they go back under a number that the ledger gave them. Otherwise they are deleted. It forgets the losses that servers helped it to measure, and measures again. If it cannot, a finding against the release still holds it back.

The first try, commit `1dd47c47`, left the links in place meanwhile. It was taken back, since a thief's adapter then stayed in use until the first hello.

**Test.** The four tests with `new_keys` in their names, in `tests/gate/test_mishaps.py`.

**Cost.** A field in the offer.
