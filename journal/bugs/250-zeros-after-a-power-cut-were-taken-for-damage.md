# 250. Zeros that a power cut left were taken for damage on all three disks

**Showed.** In 4 of 14 real cuts of a new store, nodes stopped with "it has found a corrupt file", and in three of those the gates then said "more than one disk is damaged" for good. No deletion was needed.

**Found by.** The author of the fix for [bug 179](179-a-power-cut-after-a-deletion-stops-the-store.md).

**Cause.** ext4 may keep a file's new length without its new bytes, so the file ends in zeros. NATS takes its index for current if it has the last eight bytes of the newest file, and an index that was written while
that file was empty has zeros there. NATS then met the zeros, logged a corrupt record and mended the file, but the gate had marked the disk by then.

**Fix.** Once a disk has passed the check for damage, the gate drops the index beside any newest file that ends in zeros. NATS then reads the files, and cuts the zeros off in silence, as it does after any other cut.

**Test.** `tests/store/test_power_cut.py::test_zeros_after_a_streams_first_messages_are_no_damage`.

**Cost.** None.
