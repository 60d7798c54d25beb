# 384. An upgrade to a mistyped bucket was stuck

**Showed.** `upgrade` ended the old ledger, then first touched the bucket, and said only that the store did not answer. With the name corrected it refused to run, since its staged nodes had kept their blobs elsewhere.

**Found by.** A tester.

**Mended.** It lists, puts, gets and deletes a blob before it touches the old store. Each place is staged apart. Every command now gives the store's own reason.

**Test.** `test_a_wrong_bucket_costs_nothing_a_node_stays_on_its_own_disk_and_an_old_device_is_told`.
