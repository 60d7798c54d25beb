# 1201. A new replica crashes a busy worker

**Found by.** A model testing the core.

**Showed.** On SmolLM2, `restart aggregator` or `revoke` ended a busy worker with a `KeyError`, in two runs of three. All of its clusters took their unstored steps again.

**Cause.** A new replica frees the old one's weights. The job that tells an engine so overtook a queued backward pass, which then looked for its sum.

**Fix.** An engine drops the graphs of weights that it forgets, and a backward job with no graph answers that its passes are in no sum.

**Test.** `test_a_backward_job_whose_weights_were_freed_is_in_no_sum`.

**Cost.** None.
