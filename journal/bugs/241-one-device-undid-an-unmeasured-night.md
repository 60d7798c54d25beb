# 241. After a first release, one device undid a night that nobody had measured

**Showed.** Six devices taught two new labels on a second night, and were switched off before the close. On the third, a seventh device gave those prompts a wrong label. That version
was released with no notice, and got 0 of 32 right on the new labels. The old ones stayed right.

**Found by.** A tester of the device.

**Cause.** A version is compared with the release, on released nights' examples. Nothing spoke for the unmeasured night that it began from. This is [the same bug](229-a-second-night-spoilt-an-unmeasured-first.md), after a first release.

**Fix.** A tail begins where that night ended, and its held-back examples are measured. The tail ends once devices train together again.
It is not cut off if the unmeasured version is worse than the release on earlier examples, for that night may be the spoilt one.

**Test.** `test_after_a_first_release_one_device_does_not_undo_a_night_that_nobody_measured`, and the one after it.

**Cost.** On such a night witnesses measure one more version, and one more night's examples. Only the latest unmeasured night is guarded. The ledger's `Measuring` has one more field.
