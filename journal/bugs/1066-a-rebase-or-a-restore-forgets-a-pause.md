# 1066. A rebase or a restore forgets a pause

**Showed.** After either, `status` had "not heard from" a device that was still paused, and gave no reason. A reason that changes during a pause is not shown either.

**Found by.** A model testing the fix of bug 818.

**Cause.** A device says its pause once. A rebase dropped it, and a backup may be older than it.

**Fix.** A rebase keeps it.

**Open** for a restore, and for a changed reason. Both need a device to call while its application has told it not to. No example is lost, and its own log has the reason.

**So no fix is possible** within promise D6. A backup and the calls after it are the same whether the device has since paused or been switched off. A daily call would tell them apart, on a link that the application has just forbidden.

**Test.** `test_a_pause_outlasts_a_rebase`, and an expected failure beside it.

**Cost.** None.
