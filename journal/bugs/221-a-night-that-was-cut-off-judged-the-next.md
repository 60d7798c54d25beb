# 221. A night that was cut off judged the next

**Showed.** Nobody measured a first night. The second had wrong labels and was cut off whole, so the first night's weights were released. The third was then measured on the second's held-back examples, and not the first's.
With made-up losses, a sound third night was held, and one with those wrong labels was released. `status` gave the sound version a high loss.

**Found by.** A tester, who saw that loss.

**Cause.** Examples counted if their night's verdict was a release, whichever night's weights that had released.

**Fix.** The verdict records the night to which a cut went back, and that night's examples count in place of its own. Devices keep both while the operator may still release the tail.

A cut within one night is as it was. A device that the release then fails is withheld and has no vote, and one such vote among three or more is clipped anyway.
The loss that is shown with the verdict of the cut itself is still over all that was measured, the examples of what was cut off included.

**Test.** `test_a_night_that_is_cut_off_whole_does_not_judge_the_next`.

**Cost.** The ledger's `Review` and `Measuring` gain `cut_back_to`. If most witnesses have no examples of the earlier night, the next release needs two nights that agree.
