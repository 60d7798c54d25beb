# 195. A change of the others' answers took a withheld device's adapter away

**Showed.** A device kept an earlier release, since later ones failed its work. It was switched off while the others' answers changed, and was then given the new release unmeasured.

**Found by.** The author of the fix for devices that were given the release that failed them, by reading.

**Cause.** A confirmed change freed every withheld device that did not measure it. That is meant for one whose answers changed before the others', and whose own adapter fails it too.

**Fix.** The verdict records which devices have measured that what they keep is better at their work. Those stay until they measure a release that suits them.

**Test.** `test_a_change_that_it_did_not_measure_does_not_take_away_the_adapter_that_does_its_work`.

**Cost.** The ledger's `Review` gains `better_off`. If such a device's answers have changed too, it has the old adapter until it next measures.
