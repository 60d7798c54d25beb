# 18. A device deleted files that it had not made

**Showed.** A coordinator that named a cluster `../../data` erased the device's examples. With `--state` on an
application's folder, its adapters were deleted and its model's settings overwritten.

**Found by.** The review of `850ef65`.

**Cause.** A server's word became a path unchecked, and the device took everything under `model`, `adapter` and
`adapters` for its own.

**Fix.** A cluster's name must have the ledger's form. A device will not begin in a folder where any of its names is
taken, and it deletes only links, downloads and parts of the model that have the names and shapes which it gives them.

At first that also refused a folder which had been wiped but for the device's own history, as an audit would have it.

**Test.** `tests/device/test_state_folder.py`.

**Cost.** The state folder's lock is now `fleettune.lock`, which also marks it as a device's.
