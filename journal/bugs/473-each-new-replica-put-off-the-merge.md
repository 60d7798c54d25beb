# 473. Each new replica put off the merge of acknowledged updates

**Showed.** On SmolLM2-135M, while workers and engines were being killed, saved updates waited 64 and 104 s for a version (seed 807). Promise F17 allows 60 s.

**Found by.** [The promise check](../promise-check.md#one-worker-for-each-machine).

**Cause.** The 40 s within which a version must come were counted from the replica's beginning. A lost holder or owner begins a new one.

**Fix.** A replica publishes at once the updates that were saved before it began. The ledger says which those are, so this holds for a new owner too, which a clock kept across replicas would not.

**Test.** `test_an_update_that_outlives_a_replica_is_merged_as_soon_as_the_next_begins`.

**Cost.** One more version after such a loss, and at the opening of a round into which updates were carried.
