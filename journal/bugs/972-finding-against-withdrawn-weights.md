# 972. A finding against withdrawn weights kept sound releases out

**Showed.** A device turned night 2 down, the operator rolled that back, and the device ran `forget`. It never took night 3: 23 of 40 right answers, beside 40.

**Found by.** A model testing the fixes to adapters.

**Cause.** The fix of 752 took every later release to build on the one that was turned down.

**Fix.** The device names the weights that it turned down. The finding lapses if every night between its own adapter and those is withdrawn or held, and not behind the release. It is not enough that those weights are withdrawn: the harm may come from an earlier night that stays.

**Test.** `test_a_finding_ends_once_every_night_that_it_may_be_about_is_withdrawn` in `tests/gate/test_mishaps.py`.

**Cost.** A hash in the request and in the offer. If the device's adapter is older than the 30 kept verdicts, the finding stands.
