# 118. A few odd lines stopped a device's training for good

**Showed.** A device had 40 lines of work that no cluster did, and then its usual work. It was refused as `fits_no_cluster` on that night and on every
later one, and none of its usual work was trained again.

**Found by.** Someone who attacked the fixes for placement.

**Cause.** [The fix of 82](82-a-device-tired-of-waiting-for-its-cluster.md) keeps such lines on the device, and a queue is trained from its front.

**Fix.** When lines that are surely no cluster's stand before others, the device notes their digests and reads its files again, with those lines last. It
does not hold them back to measure with, or each night would take some, and they do not decide which adapter it uses. They now make one run, so the search
for later runs that are like them is gone. The device keeps its last four fingerprints, so that it can send theirs again after its other work's.

**Test.** `test_examples_that_fit_no_cluster_keep_no_later_ones_waiting_and_are_kept`.

**Cost.** One more reading on each night that brings such lines.
The state folder has a file `strays`, and `fingerprint` has another form. The lines leave gaps among the saved ones, and a
bookmark describes only six spans. So a lost state folder may then leave them, and older saved lines, unsure: it did in 8 of 20 made-up histories. None was trained twice, or wrongly called saved.
