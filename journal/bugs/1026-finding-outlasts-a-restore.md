# 1026. A finding against weights that a restore had undone kept sound releases out

**Showed.** A device turned night 2 down, the operator restored night 1, and the device ran `forget`. It never took night 3: 23 of 40 right answers, beside 40.

**Found by.** A model testing devices.

**Cause.** The fix of 972 ended a finding only if the ledger knew the weights that it was about.

**Fix.** If the ledger remembers the device's own weights and not the later ones, those count as made just before the latest restore. The finding still stands if any night between remains in the release.

**Test.** `test_a_finding_ends_once_a_restore_has_undone_every_night_that_it_may_be_about` in `tests/gate/test_mishaps.py`.

**Cost.** None.
