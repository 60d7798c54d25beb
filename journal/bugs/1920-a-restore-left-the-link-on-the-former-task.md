# 1920. After a restore, a device that had no note of its task left `adapter` on the former one

**Found by.** A model testing the latest fixes of the operator's commands.

**Showed.** Devices changed from damage notes to chats, and were upgraded from 0.1.0 or lost their `adapters` folder. A backup from before the chats was restored. The chats were trained again and released, but `adapter` stayed on damage.

**Cause.** The fix of [1842](1842-a-restore-after-an-upgrade-moved-the-link.md) let no undone row name a task, and these devices knew of theirs in no other way.

**Fix.** Undone rows are passed over only while the device has a note of a named task.

**Test.** `test_rows_that_a_restore_undoes_name_a_task_on_an_upgraded_disk_only_if_it_knows_of_none`.

**Cost.** None.
