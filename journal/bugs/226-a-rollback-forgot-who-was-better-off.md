# 226. A rollback withheld a device again, and forgot that it was better off

**Showed.** A release failed a device. The operator rolled back past it, a night was held, and they rolled forward again, which rightly left the device what it had. A change of the others' answers, which it did not measure,
then gave it the new release, as in [bug 195](195-an-unmeasured-change-reached-a-withheld-device.md).

**Found by.** A tester of the operator's commands, by reading.

**Cause.** Each verdict takes `better_off` from the one before. The device was not withheld at the verdict in between, and so had dropped out.

**Fix.** A rollback adds those of its target's verdict that it leaves withheld.

**Test.** `test_a_device_that_a_rollback_withholds_again_keeps_its_adapter_through_a_change_that_it_did_not_measure`.

**Cost.** None.
