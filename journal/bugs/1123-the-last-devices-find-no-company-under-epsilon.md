# 1123. Under `privacy.epsilon` a cluster's last devices find no company

**Showed.** A cluster's last two devices, or last 2%, are refused and keep their examples. [Two nights](../differential-privacy.md) merged 85% of theirs.

**Found by.** The trials of differential privacy.

**Cause.** A step needs a quorum, and an example may be trained only once, so no finished device can rehearse.

**No fix is possible once the others have finished.** A third device could then bring a step only a spent example, which breaks the guarantee, or none, which outweighs no thief.
Holding the others back would only move the case: a pass is one example, so unless the last three end in the very same step, someone is left. A device that was refused trains in its next round, without a quorum if it must.

**Test.** `test_a_clusters_last_two_devices_find_company_under_differential_privacy`, expected to fail.
