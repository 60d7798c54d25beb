# 1159. A clone of a whole machine swept the original's bucket

**Found by** a model reviewing the fix of bug 387.

**How it showed.** Nodes on copies of the disks, with the same names and paths, carried out any deletion, though the original ran on.

**Cause.** The only guard compared folder, address and endpoint, and a clone has the same.

**Fix.** Each node syncs a new random word every 10 s, and then puts it in the bucket. A node that finds a word there which it does not know neither puts nor deletes. One old or empty disk is let back in once both its peers have their claims.

Two other ways were considered, and not built. A machine's id is cloned with it, and changes with each container. A mark of the ledger's newest entry is the same in both copies while the original is idle.

What remains: a clone that starts before the original has renewed its word, as when the original or that one node is stopped, is byte for byte a node that was moved. It gets the claim, and the original is the one that is refused.

**Test.** `test_a_clone_of_all_three_disks_only_reads_the_bucket_and_one_old_disk_rejoins`.

**Cost.** One small get and put every 10 s for each node: 26,000 of each a day for a group. A machine with all three nodes that is put back to an earlier state needs `claims/` deleted.
