# 218. A full disk kept a rollback from a device that needed no room for it

[Bug 170's fix](170-a-missed-release-stayed-out-of-reach.md) caused it.

**Showed.** One task's release was waiting for room on a device's disk. The operator rolled its other task back to weights that the device still had. It went on serving the withdrawn ones until the next round closed.

**Found by.** A tester of the fixes.

**Cause.** Every later number waited behind a download that the disk or the cap had put off, so as not to shut it out.

**Fix.** A release that needs no download, and has other weights than those in use, passes. Nor is one that needs no download passed over when tasks take turns under a cap.

**Test.** `test_a_rollback_that_needs_no_room_does_not_wait_behind_a_release_that_lacks_it`.

**Cost.** Promise 2 then keeps the waiting release from the device until a close numbers it anew, even if there is room sooner. A device that lacks room makes one more small call a round for each other release that is due.
A rollback to weights that it no longer has is a download, and [waited like any other](256-a-rollbacks-download-waited-behind-another-release.md).
