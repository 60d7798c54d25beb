# 1123. Under `privacy.epsilon` a cluster's last devices find no company

**Showed.** A cluster's last two devices, or last 2%, are refused and keep their examples. [Two nights](../differential-privacy.md) merged 85% of theirs.

**Found by.** The trials of differential privacy.

**Cause.** A step needs a quorum, and an example may be trained only once, so no finished device can rehearse.

**Fix.** The last 2% now train together if they make a quorum, once they have waited 30 s for rehearsers. Any that were refused [come back when more come](2019-a-refusal-for-want-of-company-was-final.md).

**The last two remain a limit. No fix is possible once the others have finished.** A third device could then bring a step only a spent example, which breaks the guarantee, or none, which outweighs no thief.
Holding the others back would only move the case: a pass is one example, so unless the last three end in the very same step, someone is left. A device that was refused trains in its next round, without a quorum if it must.

**Test.** `test_a_large_clusters_last_devices_train_under_differential_privacy_only_if_they_make_a_quorum`, which asserts the refusal of two.
