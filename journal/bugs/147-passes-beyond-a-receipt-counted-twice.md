# 147. Passes beyond a receipt counted twice

**Open** in part.

**Showed.** In nights with faults, 6% to 14% more examples moved a replica than were saved. A leg that was cut off after three passes, with a receipt for two, handed in the gradient of all three.

**Found by.** A developer at work on the owner's restarts.

**Cause.** There were three. A device's update held every pass that it had taken. A revocation voided every leg of its clusters, whose stored passes were then trained again.
And a pass is in the replica before its device can know that, so a device or a split server that dies, or a round that is closed in mid-leg, leaves passes that no update will count.

**Fix.** A device keeps what each pass added until a receipt counts it, and takes the others out of its update. A revocation voids only its own device's leg.
In a real night with three revocations and a killed owner in mid-leg, no honest device's pull then exceeded its saved examples.

After a close no pass can be stored, so the count is final. The owner gives it to the split servers in a last roll call, and each leg then closes with a receipt for all of them. It had waited 15 s for `no_slot`, and handed in an older receipt or none.

**Still open.** A device or a split server that dies, or an owner that dies just as its round closes. Such a pass cannot be taken out, for the reason in [10](10-a-revocation-missed-a-cluster-that-its-device-had-left.md). The next leg could leave those examples out of the replica's sum,
but no server can tell that they are the same examples, and if the device's files had changed it would acknowledge some that were never learnt. That would need a bookmark with each pass, and was not built.

**Failed attempt.** The ledger counted a lost leg's stored examples as saved when its device asked for the next. A real device was killed after 160 of its 400 examples, and started again. None was trained twice.
But its bookmark did not have them, so it left 160 out as unsure and called as many missing. When its file had changed meanwhile, those were 160 new examples, which were never learnt. That trades a second training for lost data, so it was undone.

What would do for a dead split server: the device still has each pass, so it could ask an aggregator how many are stored, and be given a receipt for those. That takes a new call, and each pass's tokens in the ledger.
A dead device must also write its update and its bookmark to disk before each pass. Neither was built.

**Test.** `tests/aggregator/test_closing.py`, `test_a_leg_that_is_cut_off_hands_in_only_the_passes_that_its_receipt_counts` and `test_a_revocation_alone_loses_nothing_of_an_honest_device`. `test_no_example_is_in_the_replica_twice_after_a_lost_leg` is expected to fail.

**Cost.** A device holds half an update's bytes for each pass that its receipt does not count yet: at rank 4, 10 KB with the small model and 0.2 MB at 1B. Its plan does not count them: with the small model, a long leg that gets no receipt at all holds 0.8 MB, where the least plan has 6.7 and the usual one 23.
A roll call has one more field, and a round's last versions wait up to 3 s for a split server that does not answer it.
