# 261. After a retirement, a wiped device lacked its other task's adapter

**Showed.** A device did two tasks, and the cluster of the one that it had trained last was retired. It lost its disk, and did not fetch the other's release until it had trained there again.

**Found by.** A tester of the fix for [bug 235](235-a-wiped-device-was-handed-a-lower-number.md).

**Cause.** A retirement takes such a device off the other cluster's `served`, so that it comes back as a guest. That list is also how a wiped device hears which releases are its own.

**Fix.** The cluster notes whom it has taken off, and tells them of its release for as long as it would have kept them on.

**Test.** `test_a_retirement_does_not_keep_it_from_hearing_of_its_other_tasks_release`.

**Cost.** One more field for each cluster in the ledger.
