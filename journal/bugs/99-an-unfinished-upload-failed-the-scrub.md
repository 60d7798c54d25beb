# 99. An unfinished upload failed every scrub until the next night

**Showed.** After a night with faults, `scrub` named all three nodes for one version's blob, 15 times of 15. Nothing was lost.

**Found by.** The promise check.

**Cause.** An owner's upload had been cut off. The leader listed it, no node had it whole, and the sweep spares a version that may yet be published.

**Fix.** A blob that the ledger does not need, and that no node has whole, is passed over. If the ledger cannot be read, it is still listed.
The first fix also passed over a snapshot that was damaged on every node, so snapshots now count as needed.
What is about to be named is read once more, since its upload may have ended meanwhile.

**Test.** `tests/ops/operator/test_backups.py::test_an_upload_that_was_cut_off_does_not_fail_the_scrub`.

**Cost.** None.
