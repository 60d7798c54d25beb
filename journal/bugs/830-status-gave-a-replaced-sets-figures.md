# 830. `status` gave the figures of a replaced evaluation set

**Found by** a model running a pilot on real data.

**How it showed.** It said "On the evaluation set: accuracy 100.0%", where the present set gives 0.

**Cause.** It printed the release's scores, whichever set they were of.

**Fix.** It prints them only if they are of the cluster's present set.

**Test.** `test_status_gives_only_the_present_evaluation_sets_figures`.

**Cost.** One more key for each cluster in `status --json`.
