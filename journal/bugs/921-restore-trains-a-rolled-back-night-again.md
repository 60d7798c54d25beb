# 921. After a restore, a night that was rolled back is trained again

**Showed.** A backup was made on Monday. Tuesday taught a harmful answer, and was rolled back. After a restore, the next night trained Tuesday's 876 examples again and was released. Nothing warned.

**Found by.** A model testing the operator's commands.

**Cause.** The note of a rollback does not say which examples were set aside. A device trains again every row after the backup's position.

**Fix.** The note has the numbers of the legs that are set aside. A restore puts them in the ledger, and a device parks their rows as it goes back. `rebase` had the same fault, so the ledger now keeps those numbers for good.

**Test.** `test_a_night_that_was_rolled_back_waits_for_the_devices_user_while_the_others_are_trained_again`, and two in `test_late_commands.py`.

**Cost.** Only `queue train` on each device brings such examples back. After a restore or a rebase, each hello has about 25 bytes for each night that was ever set aside.

**Left.** Only a device's own disk knows which leg had a row, so one that has been wiped trains them.
The restored ledger and the note of the rollback have only the numbers of legs. So a wiped device with Tuesday's file has the same disk and hears the same, whether it trained that file on Tuesday or was off then and must train it now.
To tell them apart the note would need every device's bookmarks from before and after that night, and the ledger would have to keep them for good. That was not built. `test_a_night_that_was_rolled_back_is_not_trained_after_a_restore[True]` is expected to fail.
