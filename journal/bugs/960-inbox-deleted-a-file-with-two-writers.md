# 960. The inbox deleted a file that two writers had opened

**Found by.** A model testing the fixes to devices' examples.

**Showed.** Two writers opened another user's file, and one closed it. The device deleted it, and 50 of 150 lines were lost.

**Cause.** 782's fix counted inotify's events, and Linux merges equal ones. One open and two can give the same events, so no count is safe.

**Fix.** inotify is gone. Only a lease or a reboot shows that a file is closed. One that was rejected while it may have been open is taken again if it changes before the device restarts. The unit in `deploy/` has `CAP_LEASE`.

**Test.** `test_a_file_that_is_made_while_the_device_runs_is_deleted_only_once_it_is_surely_closed`.

**Cost.** Without `CAP_LEASE`, all of another user's files stay in `.kept/` until a reboot.
