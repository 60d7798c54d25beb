# 93. A new cluster's stand-in is worse than the base model

**Open.**

**Showed.** Two small devices of one task trained a night in another task's cluster. When their task founded its own, its versions were `unmeasured` for two nights, though far better. So the other task's release was served for it, with a loss of 5.26 against the base model's 4.28, and a device that had no adapter fetched that.

**Cause.** Until a cluster has a release, that of the one it was founded from stands in, so that a spoilt night takes no adapter away. Devices measure it and the base model, but only the new version is judged.

**Fix.** None was tried, since it was found last.

**Test.** `tests/coordinator/test_new_clusters.py`, `test_a_stand_in_that_is_worse_than_the_base_model_is_not_served`, expected to fail.

**Cost.** None.
