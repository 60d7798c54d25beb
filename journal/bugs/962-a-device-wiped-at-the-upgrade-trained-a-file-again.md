# 962. A device that was wiped at the upgrade trained a file again

**Found by** a model testing the fixes for examples.

**How it showed.** A file's first line was newly broken. With the state folder lost, 180 of its 100 lines were saved.

**Cause.** The bookmark has the hashes of 0.2.0's reading, which the fix of bug 786 changed.

**Fix.** As it catches up, a device also reads each file as 0.2.0 did. One that then begins as a saved file did is parked, for `fleettune queue` to settle.

**Test.** `test_a_device_that_is_wiped_at_the_upgrade_parks_a_file_that_now_begins_otherwise`.

**Cost.** Catching up may read the files once more. Lines that were appended since are parked too.
