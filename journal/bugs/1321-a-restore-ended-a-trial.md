# 1321. A restore ended a trial in silence

**Found by** a model testing restores.

**How it showed.** After a restore, or `scrub --give-up`, `status` showed no trial, while the trial's device kept the unapproved version.

**Cause.** The rule for a restore ended every trial, to be rid of its old number. Only a rollback takes a version back from a device.

**Fix.** The trial goes on, with the same devices. It and the release get new numbers, the trial's the higher.

**Test.** `test_a_trial_goes_on_after_a_restore_until_it_is_released_or_rolled_back`.

**Cost.** None.
