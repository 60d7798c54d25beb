# 1352. Ending a trial imposed the release on a device that had turned it down

**Showed.** A trial is ended by a rollback to the present release. A device whose work that release had ruined then took it.

**Found by.** A model testing the operator's commands.

**Cause.** Every rollback was an order for its target.

**Fix.** One that leaves the release as it was orders nothing new (see 1406). Devices on the trial lose its weights all the same.

**Test.** `test_a_rollback_that_only_ends_a_trial_overrides_no_finding_against_the_release`.

**Cost.** To order the present release, use `release`. The state machine's own account of orders had the same rule, and was changed with it.
