# 16. A rebase dropped carried updates, and left the old model's adapters about

**Showed.** `rebase` dropped acknowledged updates that were carried into the next round. Devices kept the old model's
adapters, and `fetch` gave one for another task whose cluster had the same name. The old blobs stayed in the store.

**Found by.** The review of `850ef65`.

**Cause.** The rule waited only for updates of the closed round. An adapter on a device was known by its cluster's name
alone, and names begin again, as do the generations by which the sweep tells a dead version.

**Fix.** The rule refuses while any acknowledged update is in no version. A rebase begins a new era, which `Hello` and
`Adapter` replies carry. An adapter's `release.json` has its model, its hash and its era, and one from an earlier era is
deleted unless it is still the release. The command deletes the old blobs, and finishes that if it is run again.
Nothing said so, though: `up` served after a killed rebase, and once there was a cluster the old blobs could not be deleted. Now a mark
in the store keeps the servers from starting between the record and the last deletion.

**Test.** `tests/ledger/test_rebasing.py`, `tests/device/test_state_folder.py`, `tests/ops/operator/test_rebase.py` and `test_interruptions.py`.

**Cost.** A rebase may need one more round first. A device has no adapter until the new model's first release. The
protocol and `release.json` have new fields.
