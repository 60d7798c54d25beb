# A spent device's second task waits behind its first

**Open.**

**Showed.** A device that is refused with `allowance_spent` trains nothing more that night, although its later examples are for another cluster, where it has room.
Nothing is lost: they stay on the device, unacknowledged, and `status` gives the reason. It takes over 30,000 examples of the first task, or [a median that has fallen](08-the-first-caller-was-its-own-median.md).

**Cause.** A device has one position, so its examples are acknowledged in one order, and none can be passed over.

**Fix.** None was tried. The device would have to queue its examples anew in mid-night, with those for the spent cluster last, and its bookmark would have to say so.

**Test.** `tests/coordinator/test_check_in.py`: `test_a_device_that_has_spent_one_clusters_allowance_is_not_sent_away_with_work_for_another`, expected to fail.

**Cost.** None.
