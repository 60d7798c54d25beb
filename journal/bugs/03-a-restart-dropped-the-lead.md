# 03. An owner's restart dropped acknowledged training

**Showed.** An aggregator was killed ten idle seconds after a leg was saved. The night's release had a loss of 9.0 on that leg's labels, against 2.2.

**Found by.** The review of `850ef65`.

**Cause.** Only the mean was stored. What the weights had over it, and both optimizers, were in the owner's memory alone.

**Fix.** Each version has a blob with that lead, the night's usual step, and the momentum and correlations of the replica's optimizer and of the merge's. It names another with the settled correlations.
An owner always begins from the store, so the rules by which it kept a replica in memory are gone. A hold, a rollback or a backup keeps them with the version.

A first fix stored only the lead and the settled correlations. A new owner then lacked the momentum and up to 50 steps' statistics, and in four simulated nights that raised this loss from 1.5 to 2.2.

The case that first showed it compares two separate nights, and that comparison is noisy: the lesson has only 13 to 17 steps, and with no kill at all its loss ended between 0.5 and 2.9 in eight simulated nights.
From the same state, a restart changed those by -0.05 on average, and by 0.21 at most.
Twelve real pairs all passed, with a mean of 0.70 with the kill and 0.37 without, and 2.1 and 1.9 at worst. The killed night was the higher in ten. The six whose versions were followed showed no jump at the restart.

Two real owners' memories were then compared, array by array, with what their successors had loaded. All agreed within 0.05% but the columns' covariance. That was stored in 8 bits, as near the identity once whitened,
and a new lesson takes it up to 800 times from there: the next roots were up to 43% wrong. It now has 16 bits, and they are within 1.4%.
The rest of those nights was replayed twice from each state. The loaded one had ended higher all four times, by 0.04 on average, and with 16 bits the mean is 0.015, of either sign.
So that was a real loss, and too small to explain the gap. Nothing else differs, and nights that have had no kill yet already differ by as much: from 0.27 to 1.21 at that point, in eight.

**Test.** `tests/aggregator/test_owner.py`: after 70 more steps, a new owner's version is within 0.5% of where the old one's would have gone, and so is its next merge within 5%. Just after a new lesson, its direction is within 1% (it was 17% off with 8 bits). The audit and check 1h follow the lead from version to version.

**Cost.** With the small model, a version takes 7.7 MB of the store where it took 1.2 (2.0 with the first fix), and the settled correlations 4.5 MB every 25 steps. At 1B those are 187 MB for 48, and 47 MB.
Kept versions and backups have all of it. Packing it takes 50 ms, and 0.8 s at 1B, and an owner rests in proportion, so versions are rarer and a leg waits longer for its last. `Publish`, `ReplicaUpdate` and `Arithmetic` have new fields, and `Stride` has left the ledger. Devices fetch what they did.
