# 1026. A finding against weights that a restore had undone kept sound releases out

**Showed.** A device turned night 2 down, the operator restored night 1, and the device ran `forget`. It never took night 3: 23 of 40 right answers, beside 40.

**Found by.** A model testing devices.

**Cause.** The fix of 972 ended a finding only if the ledger knew the weights that it was about.

**Open.** Commit `c5c62ce5` ended a finding against weights that a restore had undone. It was taken back, since those nights' examples are usually trained again (bug 1089). With its own examples erased, the device cannot tell whether they were. It takes a release once new examples have measured it, or the operator orders it.

**Test.** An expected failure, one case of `test_a_finding_ends_once_a_restore_has_undone_every_night_that_it_may_be_about` in `tests/gate/test_mishaps.py`.
