# 584. The census was repeated while twins were strays

**Showed.** About a hundred censuses in three minutes found no new task, while two cloned devices waited with a task too small for a cluster. Each added two records to the ledger.

**Found by.** Reading the promise check's record of seed 1112.

**Cause.** A call from another state folder than the last to report always made a report, and each stray's report asks for a census. Fingerprints, the first guess, play no part.

**Fix.** A twin that goes on waiting makes no report, unless the last reporter has finished. `TwinCalled` keeps it present.

**Test.** `test_clones_that_wait_for_founders_ask_for_no_more_censuses`: 50 censuses before, and one now.

**Cost.** None.
