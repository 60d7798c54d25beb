# 17. Devices kept what a restore had undone

**Showed.** After a restore, devices kept an adapter that was released after the backup, even a thief's or another
model's, and `fetch` called it current. One forged `Restored` record locked a device out even after a rekey.

**Found by.** The review of `850ef65`.

**Cause.** A restore renumbered each head and not the release, so the device's copy looked newer. And a device kept the
highest number that it had seen, whoever had said it.

**Fix.** A restore renumbers the release too, and begins a new era, in which a device deletes any adapter whose weights
are not the release's. A device that joins under a new authority drops its adapters and its highest version. The ledger
still keeps promise 2 for it.

The first fix had four holes. A device that trained before its turn to download could no longer be given the backup's
release, and had no adapter until the next; it now waits for that turn. One whose whole `keys` folder was removed kept
the thief's adapter and numbers. `fetch` beside a running device could delete the adapter that the other had just put
in. And a download that the device's own training overtook was called another model's.

**Test.** `tests/device/test_state_folder.py` and `tests/ops/operator/test_devices_after_a_restore.py`.

**Cost.** A device whose adapter is withdrawn has none until its turn to download, and it does not
train until then. After a rekey every device downloads its adapter again.
