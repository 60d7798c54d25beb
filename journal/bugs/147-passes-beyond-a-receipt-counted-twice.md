# 147. Passes beyond a receipt counted twice

**Mended** by [replays](../replays.md), but for the limits given there. What follows is its story before those.

**Showed.** In nights with faults, 6% to 14% more examples moved a replica than were saved. A leg that was cut off after three passes, with a receipt for two, handed in the gradient of all three.

**Found by.** A developer at work on the owner's restarts.

**Cause.** There were three. A device's update held every pass that it had taken. A revocation voided every leg of its clusters, whose stored passes were then trained again.
And a pass is in the replica before its device can know that, so a device or a split server that dies, or a round that is closed in mid-leg, leaves passes that no update will count.

**Fix.** A device keeps what each pass added until a receipt counts it, and takes the others out of its update. A revocation voids only its own device's leg.
In a real night with three revocations and a killed owner in mid-leg, no honest device's pull then exceeded its saved examples.

After a close no pass can be stored, so the count is final. The owner gives it to the split servers in a last roll call, and each leg then closes with a receipt for all of them. It had waited 15 s for `no_slot`, and handed in an older receipt or none.

A leg that cannot close, as when its split server has died, asks an aggregator for a [recount](../../docs/protocol.md#a-night): a receipt for the passes that the ledger has as stored.
The counts are still the split server's, which reach the ledger through the owner. It gets none that would count a pass whose gradient it never had.
In an emulated night of 24 devices and 13,439 examples, split servers were killed six times, paused once and cut off once. The audit found 2,136 examples that moved a replica and were trained again before this, and none with it.

A device that was stopped gave up its wait for the recount, and so had examples learnt twice in 2 of 3 such stops. It now waits as any other does.

**Was still open.** A device that dies, or that no aggregator answers in time, or that loses the reply to a pass which is then stored, or whose pass is stored over 6 s late. A tester saw 32 to 128 examples of a leg learnt twice so, in 2 of 4 power cuts of the store's leader. A longer wait was not tried: it would add to a stall that is already near 30 s. Such a pass cannot be taken out, for the reason in [10](10-a-revocation-missed-a-cluster-that-its-device-had-left.md). The next leg could leave those examples out of the replica's sum,
but no server can tell that they are the same examples, and if the device's files had changed it would acknowledge some that were never learnt. That would need a bookmark with each pass, and was not built.

**Failed attempt.** The ledger counted a lost leg's stored examples as saved when its device asked for the next. A real device was killed after 160 of its 400 examples, and started again. None was trained twice.
But its bookmark did not have them, so it left 160 out as unsure and called as many missing. When its file had changed meanwhile, those were 160 new examples, which were never learnt. That trades a second training for lost data, so it was undone.

A recount does not help a device that has died. Its own layers' gradient and its bookmark die with it, so it would have to write both to disk before each pass. That was not built.

**Mended for a device that is killed.** A leg's rows and its ticket are now [on the disk before its first pass](../example-identity.md#a-kill-in-mid-leg), which is what that attempt lacked.
Each pass's gradient is logged too. After a restart the device asks for a recount, and hands in the update that it would have, with the bookmark of just those rows.
A stored pass whose reply never came no longer voids the recount, and is the only one trained again: `test_no_example_is_in_the_replica_twice_after_a_lost_reply` is expected to fail.

**Test.** `tests/aggregator/test_closing.py`, `tests/device/test_recounting.py`, `test_a_leg_that_is_cut_off_hands_in_only_the_passes_that_its_receipt_counts` and `test_a_revocation_alone_loses_nothing_of_an_honest_device`.

**Cost.** A device holds half an update's bytes for each pass that its receipt does not count yet: at rank 4, 10 KB with the small model and 0.2 MB at 1B. Its plan does not count them: with the small model, a long leg that gets no receipt at all holds 0.8 MB, where the least plan has 6.7 and the usual one 23.
A roll call has one more field, and a round's last versions wait up to 3 s for a split server that does not answer it.
The recount is a new call, and each leg in a version's record has two more counts. After a lost split server a device waits until its last pass is 6 s old, if that is not stored sooner.
It asks at most three aggregators, twice, for 3 s each, and its update reaches its disk that much later. A stop at such a time takes that much longer too.
