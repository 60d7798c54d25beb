# Passes beyond a receipt counted twice

**Open** in part.

**Showed.** In nights with faults, 6% to 14% more examples moved a replica than were saved. A leg that was cut off after three passes, with a receipt for two, handed in the gradient of all three.

**Cause.** There were three. A device's update held every pass that it had taken. A revocation voided every leg of its clusters, whose stored passes were then trained again.
And a pass is in the replica before its device can know that, so a device or a split server that dies, or a round that is closed in mid-leg, leaves passes that no update will count.

**Fix.** A device keeps what each pass added until a receipt counts it, and takes the others out of its update. A revocation voids only its own device's leg.
In a real night with three revocations and a killed owner in mid-leg, no honest device's pull then exceeded its saved examples.

**Still open.** The third. Such a pass cannot be taken out, for the reason in [10](10-a-revocation-missed-a-cluster-that-its-device-had-left.md). The next leg could leave those examples out of the replica's sum,
but no server can tell that they are the same examples, and if the device's files had changed it would acknowledge some that were never learnt. That would need a bookmark with each pass, and was not built.

**Test.** `test_a_leg_that_is_cut_off_hands_in_only_the_passes_that_its_receipt_counts` and `test_a_revocation_alone_loses_nothing_of_an_honest_device`. `test_no_example_is_in_the_replica_twice_after_a_lost_leg` is expected to fail.

**Cost.** A device holds half an update's bytes for each pass that its receipt does not count yet: at rank 4, 10 KB with the small model and 0.2 MB at 1B. Its plan does not count them.
