# 383. Running nodes whose files were deleted in turn lost the whole ledger

**Showed.** Every file in a running node's `data/` is deleted. It fetches the log again, and a scrub is clean. After the third node and a restart, the store began empty, under a new identity.

**Found by.** A tester.

**Cause.** The node mended its segments, and not the file that names its store, so its disk was still an empty one.

**Mended.** It mends that file too, and the copy of its marks.

**Test.** `test_running_nodes_that_lose_every_file_in_turn_keep_the_log_through_a_restart`.
