# 1561. After a restore, `adapter` went back to the device's former task

**Showed.** Devices had changed from damage notes to chats. A restore had both trained again, and 3 of 3 devices then answered a chat with `claims desk`, also after an idle night.

**Found by.** A model testing the fix of 1401.

**Cause.** That fix took any name that no *waiting* row had before for the application's new word. Saved rows that wait again have such a name.

**Fix.** The device remembers the names of all its queues, and which of them waited. Old rows name a task only if they waited under another name, or if no queue had this one.

**Test.** `test_old_rows_that_wait_again_name_no_task_until_they_get_another_name`.

**Cost.** The memo has a number for each queue that waits. Saved rows that are renamed to a known task just as they wait again do not move the link: the next new example does.
