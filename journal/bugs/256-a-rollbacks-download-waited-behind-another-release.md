# 256. A rollback's download waited behind another task's release that had no room

**Mended** in 0.2.0, by [two decisions](../two-decisions.md). No release waits behind another, since one is renumbered when a device needs it. With no room, withdrawn weights are deleted and an adapter that does nothing stands in. The test is `test_a_withdrawn_adapter_is_taken_out_of_use_even_if_the_disk_has_no_room_for_another`. What follows is the record of 0.1.0.

**Showed.** One task's release was waiting for room on a device's disk. Its other task was rolled back to weights that the device no longer had. They would have fitted in place of that task's spare copy,
but were not tried, and the device went on serving the withdrawn ones.

**Found by.** The author of the fix for [bug 218](218-a-full-disk-kept-a-rollback-from-a-device.md), as what that left.

**Cause.** A device knew a rollback only by having its weights already. Any other was a later number, and waited so as not to shut out the earlier one.

**Fix.** The coordinator says whether the weights that a device has in use are withdrawn. If so their replacement is tried at once. If it finds no room either, it shuts nothing out.

**No fix** for a disk that stays full. The weights cannot be written, and those in use are all that is left to delete. That frees half of what a download needs, and leaves the application with no adapter
for as long as the disk is full, after every rollback, however slight the harm that it undid.

**Test.** `test_nor_does_one_whose_download_has_room` and `test_a_rollback_that_finds_no_room_either_shuts_out_no_release`. `test_a_rollback_reaches_a_device_whose_disk_stays_full` is expected to fail.

**Cost.** One more field in `AdapterReply`. The release that is passed over waits until a close numbers it anew, as in bug 218.
