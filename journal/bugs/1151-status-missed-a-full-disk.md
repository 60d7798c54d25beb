# 1151. `status` missed a full disk, or advised a larger quota for it

**Found by** a model checking the promises, and traced by one reviewing the code.

**How it showed.** With a store disk full, `status` said nothing of it, or said to raise `store.max_gb`.

**Cause.** `/health` first spent up to 2 s on blobs, and no answer was shown as no trouble. Nothing looked at the disk of the blobs' folder. An aggregator's heartbeat said only that there was no room.

**Fix.** A node with a bad disk answers at once, and looks at its blobs' disk too. `status` names a serving node whose `/health` did not answer. The heartbeat carries the store's refusal, which names the node, the disk or quota, and the cure.

**Test.** `test_a_full_disk_of_blobs_is_named_and_no_larger_quota_is_advised`, `test_a_store_node_is_down_only_if_it_is_silent_when_status_prints`.

**Cost.** Where a firewall keeps the operator from the nodes' monitors, `status` always has one warning more.

**Beside it.** A node outside the first group counted its blobs under a name of its own, so its metric read 0. It now counts those of the store that clients last named: `test_a_node_outside_the_first_group_reports_the_bytes_that_it_holds`.
