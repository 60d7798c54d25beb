# 205. Lines that had been put off moved a device's `adapter`

**Showed.** A device had lines of two rare tasks waiting, and one of those was declared. It trained its usual work, then that task's old lines, and was refused for the rest.
Its `adapter` pointed at the rare task's until the next night.

**Found by.** A tester of the clients.

**Cause.** The ledger returned a device to the cluster of its latest work only when an update left it with nothing to train.

**Fix.** It does so too when the device is refused, or begins to wait for a cluster.

**Test.** `tests/device/test_strays.py::test_put_off_lines_do_not_move_a_device_whose_last_ones_still_fit_no_cluster`.

**Cost.** A change to the ledger's rules.
