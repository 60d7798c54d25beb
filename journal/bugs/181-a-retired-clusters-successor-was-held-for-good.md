# 181. After a retirement with no heir, every sound night was held

**Showed.** After `fleettune retire` of the only cluster, or a restore of a backup that lacked a retired cluster's heir, its devices founded a new one. Three sound nights of three were held, and their 855 examples were set aside.

**Found by.** A tester of the fixes to the operator's commands.

**Cause.** The new cluster began from the base model or from another task, and was measured against the retired release that its devices still used. Each hold took it back to its start, so one night had to beat all earlier ones.

**Fix.** A version that is only worse than a retired cluster's is `unmeasured`, so the next night builds on it, and its devices keep what they have. Noise, and a version worse than the base model, are still held.
To begin from the retired weights would have brought back what the operator may have wanted rid of.

**Test.** `test_the_nights_of_a_retired_clusters_successor_add_up_until_it_is_as_good`.

**Cost.** A night of wrong answers in such a cluster is not set aside, and has to be unlearnt before the first release.
