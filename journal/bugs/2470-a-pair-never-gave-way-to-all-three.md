# 2470. A pair of store nodes never gave way to all three

**Showed.** With 270 MB in the log, three sound nodes formed one pair after another for two minutes, each for about a second. Nothing was lost, but the store hardly served, and one disk's hole stayed unmended.

**Found by.** `test_a_leader_that_has_not_noticed_a_lost_file_spreads_nothing`, in one run of the whole suite. Release 0.3.0 has it too, and a longer log makes it likelier.

**Cause.** A pair stops when the third node waits. Each of the two then checks its disk, and was silent meanwhile. The quicker took the slower for gone, and paired with the third. That pair stopped as soon as the slower one waited, and so on.

**Fix.** A node goes on giving its last report for as long as its check gets further. That is what peers hear of a server that is slow to stop, so the rules and their model are unchanged. A node whose disk hangs still falls silent, after the 6 s that peers already allow any answer.
Skipping the check would have been simpler, but it is what finds a flipped bit before disks are compared. Answering for as long as the check lasts would let one hung disk stop the other two.

**Test.** `test_peers_wait_for_a_node_that_is_checking_its_disk_and_pair_without_one_whose_disk_hangs`. On real processes, with one node's syncs delayed by 0.4 s, the third's return began two generations before the fix and one after it.
