# 227. A rollback missed a withheld device that had been off for seven rounds

**Showed.** A device kept the second release, since the third failed it, and was then off for a week. A rollback to the first withdrew both. The device came back, and kept the second.

**Found by.** A tester of the operator's commands, who was attacking [bug 194's fix](194-an-operators-choice-missed-some-devices.md).

**Cause.** A rollback looked only at the devices that were still witnesses, and at the release that they were refused, not at what they kept.

**Fix.** It ends the withholding from any device that keeps withdrawn weights.

**Test.** `test_a_rollback_reaches_a_device_that_has_long_been_off_and_keeps_a_withdrawn_release`.

**Cost.** None.
