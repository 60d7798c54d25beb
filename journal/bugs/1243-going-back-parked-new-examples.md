# 1243. Going back from a rebase parked new examples together with saved ones

**Found by** a model testing the operator's tools.

**How it showed.** A device with 30 batches parked its oldest and its newest. `queue train`, as advised, then gave 472 saved of 440.

**Cause.** The rebase took the disk's position to 0, so it looked like an old disk, behind all that a bookmark remembers.

**Fix.** With the rows of bug 1241, the device notes up to which position it had accounted for each era, and goes back to that. A first try counted the rows instead, which failed once any had been forgotten.

**Test.** `test_no_batch_is_parked_though_the_bookmark_has_forgotten_the_older_ones`, and `test_no_order_of_rebases_and_restores_loses_doubles_or_parks_an_example`.

**Cost.** A disk that was still looking for another disk's examples at the rebase parks as before. That breaks no promise: it is a replaced disk that has not found what its bookmark names, and would be unsure without the rebase too. Parked examples are kept and reported, and neither trained nor called saved (D2, D4).
