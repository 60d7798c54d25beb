# 1324. `upgrade` went on with an incomplete backup

**Found by** a model reading the store's code.

**How it showed.** A blob of the old store was away during the backup. `upgrade` ended the old ledger, swapped in a store without that blob, and said that all was well. A second run would have used the same backup.

**Cause.** The old release's backup refuses only for a head or a release, and its list of the rest was not read.

**Fix.** `upgrade` reads that list before it ends the old ledger. It names what is lacking, moves that backup aside and stops. The next run takes a new one. If the blob is lost for good, the operator restores the backup that was moved aside, and the ledger then does without it.

**Test.** `test_a_blob_that_is_away_stops_the_upgrade_and_is_carried_over_once_it_is_back`.

**Cost.** A store that has lost a blob for good is upgraded by a restore, which withdraws its tokens.
