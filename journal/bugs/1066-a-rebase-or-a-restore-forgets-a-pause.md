# 1066. A rebase or a restore forgets a pause

**Showed.** After either, `status` had "not heard from" a device that was still paused, and gave no reason. A reason that changes during a pause is not shown either.

**Found by.** A model testing the fix of bug 818.

**Cause.** A device says its pause once. A rebase dropped it, and a backup may be older than it.

**Fix.** A rebase keeps it.

**A limit** remains for a restore, and for a changed reason. Both need a device to call while its application has told it not to. No example is lost, and its own log has the reason.

**So no fix is possible** within promise D6. A backup and the calls after it are the same whether the device has since paused or been switched off. A daily call would tell them apart, on a link that the application has just forbidden.

**So `status` says what it knows.** Of a device that has not called since a restore, it says that it may have been paused after that backup. The fact was already in the ledger: a restore drops each device's folder term, until its next `Hello`.

**Tests.** `test_a_pause_outlasts_a_rebase`, and `test_status_says_that_a_device_which_is_silent_since_a_restore_may_be_paused`. That replaces an expected failure which asked for the daily call.

**Cost.** None.
