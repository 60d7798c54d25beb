# 134. A spent device's second task waited behind its first

**Showed.** A device that was refused with `allowance_spent` trained nothing more that night, although its later examples were for another cluster, where it had room.
Nothing was lost: they stayed on the device, unacknowledged. It takes over 30,000 examples of the first task, or [a median that has fallen](08-the-first-caller-was-its-own-median.md).

**Found by.** An attack on the first fixes.

**Cause.** A device has one position, so its examples are acknowledged in one order, and none can be passed over.

**Fix.** A device says when it may have other work behind its next examples: some that chose another cluster, or some that are not yet in memory. The coordinator then answers `put_off` and records no excuse,
so the round stays open. The device reads its sources again, with the spent cluster's examples queued last, and is refused once only those are left. The bookmark needed no change: it already told of files that are saved in several spans.

**Test.** `tests/device/test_spent_allowance.py`, and `test_a_device_that_has_spent_one_clusters_allowance_is_not_sent_away_with_work_for_another` in `tests/coordinator/test_check_in.py`.

**Cost.** A field in a check-in and one in its reply. Such a device reads its sources once more, and again for each further part of a queue that is too long for its memory.
