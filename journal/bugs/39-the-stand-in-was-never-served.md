# 39. The parent's release was never served

**Showed.** The devices of a new cluster that was not released had no adapter, and `fetch`, `ask` and `export` failed.

**Found by.** The review of `850ef65`.

**Cause.** The parent's release stood in only in the comparison.

**Fix.** At a verdict that releases nothing, the new cluster's release becomes those weights, under a number that its trainers
may fetch.

**Test.** `tests/coordinator/test_witnesses.py`, `test_the_parents_release_is_served_for_a_cluster_that_has_none`.

**Cost.** A release's number may never have been a head's, which the audit now follows by its blob.
