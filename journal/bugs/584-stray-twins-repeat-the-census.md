# 584. The census is repeated while twins are strays

**Showed.** About a hundred censuses in three minutes found no new task, while two cloned devices waited with a task too small for a cluster. Each adds two records to the ledger.

**Found by.** Reading the promise check's record of seed 1112.

**Cause.** Not traced. Twins send two fingerprints under one name, and each may look new in turn.

**Fix.** None tried. It ends when the strays are refused.

**Test.** None.
