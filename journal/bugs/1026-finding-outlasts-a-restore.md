# 1026. A finding against weights that a restore had undone kept sound releases out

**Showed.** A device turned night 2 down, the operator restored night 1, and the device ran `forget`. It never took night 3: 23 of 40 right answers, beside 40.

**Found by.** A model testing devices.

**Cause.** The fix of 972 ended a finding only if the ledger knew the weights that it was about.

**A limit.** Commit `c5c62ce5` ended a finding against weights that a restore had undone. It was taken back, since those nights' examples are usually trained again (bug 1089). With its own examples erased, the device cannot tell whether they were. It takes a release once new examples have measured it, or the operator orders it.

**No fix is possible.** Another device's examples did the harm, and it trains as many again after the restore: the same ones, or mended ones. Only the erased examples could tell the two releases apart, and to keep their tokens would break `forget`.
`test_after_forget_and_a_restore_nobody_can_tell_whether_the_harm_was_trained_again` runs both histories, with made-up losses: the ledger's clusters and the device's memo come out equal. So the device keeps its sound adapter, and `status` asks the operator.

**Test.** `test_a_finding_against_a_night_that_a_restore_has_undone_stands_until_the_operator_orders_the_release` asserts that the operator is asked, and that `release` settles it.
