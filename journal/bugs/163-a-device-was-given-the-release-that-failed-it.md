# 163. A device was given the release that it had measured to be far worse

**Showed.** A device kept a release with a loss of 0.002 on its work, since the next had 17. It was given that one all the same: after a night of the other devices' wrong labels; as the stand-in, or the first version,
of the task that `status` had advised to declare; and at once, if it had also done some ordinary work that night. A twin was given another task's adapter after one small night.

**Found by.** A tester of the core.

**Cause.** Such a device measured each version against the cluster's release, which it did not have. What it had was one remembered number, raised to the other devices' loss, which wrong labels made as high as any.
Too few examples counted as a release that suits. And four examples of tonight's hid all earlier ones.

**Fix.** The ledger keeps the version that the device keeps. It measures against that, in any cluster, and has no vote on a release that it does not use. Only a release ends withholding, on examples that show it to be no worse and not another task's.
Each earlier night whose answers its adapter knows counts too, unless the release is far better on tonight's.

**Test.** `tests/coordinator/test_withholding.py`.

**Cost.** `Cluster.withheld` and `Review.withheld` have other types. The store keeps a version for as long as a device is kept on it. A device that was withheld on a spoilt night waits for its cluster's next release.
One that is switched off on the night of a confirmed change of the answers still follows the change.
