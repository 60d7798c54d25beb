# 921. After a restore, a night that was rolled back is trained again

**Showed.** A backup was made on Monday. Tuesday taught a harmful answer, and was rolled back. After a restore, the next night trained Tuesday's 876 examples again and was released. Nothing warned.

**Found by.** A model testing the operator's commands.

**Cause.** The note of a rollback does not say which examples were set aside. A device trains again every row after the backup's position.

**Fix.** The note has the numbers of the legs that are set aside. A restore puts them in the ledger, and a device parks their rows as it goes back. `rebase` had the same fault, so the ledger now keeps those numbers for good.

**Test.** `test_a_night_that_was_rolled_back_waits_for_the_devices_user_while_the_others_are_trained_again`, and two in `test_late_commands.py`.

**Cost.** Only `queue train` on each device brings such examples back. After a restore or a rebase, each hello has about 25 bytes for each night that was ever set aside.

**A wiped disk.** A restore takes its list back too. So a wiped device with Tuesday's file hears the same, whether it trained that file on Tuesday or was off then. It now parks its untrained lines and asks, if its list is older than both the restore and a night that was set aside.
A first try went by the list's number alone, and parked everything after a `rebase`, where the legs that the ledger keeps beside the list do tell.

**Left.** A disk that is put back from before that night looks like one that was off. A wiped one that had no list yet looks like a new device, and a backup from the middle of that night has a list that seems to cover it. Those train the night's lines.
