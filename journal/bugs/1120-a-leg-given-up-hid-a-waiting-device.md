# 1120. A leg that was given up hid a device that waited in another cluster

**Showed.** A device was refused as `too_late`, though three others could have rehearsed for it.

**Found by.** The simulated fleets of `tests/coordinator/test_waits.py`, in about one of 1,000.

**Cause.** Its leg had ended for want of a quorum, and it went on to another cluster. The ledger still had the leg, so for 90 s the device counted as at work elsewhere, and nobody was called on to rehearse.

**Fix.** A device that the ledger knows to wait in one cluster is in no leg of another.

**Test.** `test_a_device_that_waits_in_one_cluster_is_not_at_work_in_a_leg_that_it_gave_up_in_another`.

**Cost.** None.
