# 913. Devices that call only in rounds never got releases that were approved late

**Showed.** Three approvals in a row reached none of three devices whose applications called `Trainer.train` once a night.

**Found by.** A model testing devices.

**Cause.** A release that needs a new number waited until the round had closed, and such a device never calls then.

**Fix.** It waits only if the device has already trained in this round.

**Test.** `test_a_device_that_calls_only_in_rounds_gets_a_release_that_was_approved_late` in `tests/gate/test_choices.py`.

**Cost.** One more renumbering as such a round opens.
