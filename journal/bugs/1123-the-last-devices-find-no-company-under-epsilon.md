# 1123. Under `privacy.epsilon` a cluster's last devices find no company

**Showed.** A cluster's last two devices, or last 2%, are refused and keep their examples. [Two nights](../differential-privacy.md) merged 85% of theirs.

**Found by.** The trials of differential privacy.

**Cause.** A step needs a quorum, and an example may be trained only once, so no finished device can rehearse.

**Open.** No fix was tried. Training them alone would give up the quorum, and rehearsal the guarantee.

**Test.** `test_a_clusters_last_two_devices_find_company_under_differential_privacy`, expected to fail.
