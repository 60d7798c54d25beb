# 380. A node with an empty disk said that it had caught up before it knew of a restore

**Showed.** A test failed now and then: after a restore, an emptied node was level and lacked the stores that this one replaces. With a second bad disk the note could be gone, and a replaced store's disk would then stop a start.

**Cause.** The note is no entry of the log, and reached a node only with its peers' next status. "Caught up" counted entries alone.

**Mended.** A node syncs every note that any peer has before its server starts. A writer tells the note twice, since the first node to answer may have lost it before the second had it.

**Test.** `test_an_empty_disk_knows_the_replaced_stores_before_its_node_says_that_it_has_caught_up`, which cuts the routes, and so failed every time.
