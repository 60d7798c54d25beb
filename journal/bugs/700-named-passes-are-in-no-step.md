# 700. After a worker dies, acknowledged passes are named in a version and are in no step

**Showed.** For up to a second after a worker restarted, steps named passes and moved the weights without them: up to 84 acknowledged examples in a run. `audit` passed.

**Found by.** A model testing the core, which took each step again from the devices' tensors.

**Cause.** The owner grouped passes by the worker that each split server's heartbeat named. With one heartbeat stale, a worker got the same `Collect` twice, and the second replaced the first. The list of summed passes was put together apart from the sum, and had both.

**Fix.** A pass names the worker that summed it, and an order the worker that it is for. The worker lists a sum's passes as it puts the sum together. `Apply` names the step's passes, and a holder refuses it unless its sum has exactly those. See [the design](../sums-carry-their-passes.md).

**Test.** `test_named_passes_are_in_the_weights_once_whichever_worker_a_heartbeat_names`, and `test_a_holder_steps_only_on_a_sum_that_has_exactly_the_passes_that_the_order_names`.

**Cost.** Orders between servers changed, and carry some 20 bytes more for each pass.
