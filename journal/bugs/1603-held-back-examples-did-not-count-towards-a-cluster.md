# 1603. Examples that were to be held back did not count towards a new cluster

**Found by.** A model tracing a report that two devices with 55, and then 75, examples each had founded no cluster. That itself was probably 1604.

**Showed.** Two devices with 50 examples each of a new task were refused as `fits_no_cluster`, though the manual asks for 100 in all. Likewise, a run of 50 counted as 47 towards a side cluster.

**Cause.** A device told the census how many examples it had in memory, which leaves out the one in twenty that it means to hold back.

**Fix.** It counts those too.

**Test.** `test_examples_that_are_to_be_held_back_count_towards_founding_a_cluster`.

**Cost.** None.
