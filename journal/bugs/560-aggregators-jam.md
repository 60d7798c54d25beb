# 560. Aggregators jam when legs end faster than they are taken in

**Showed.** 29,000 legs waited for an answer, their devices' retries took the aggregators' time, and the night never recovered. It merged 64% of its examples, and lost none that was acknowledged.

**Found by.** [The night of 100,000 devices](../hundred-thousand.md#the-night).

**Open.** Admission looks only at the split servers. [A patch](../../benchmarks/results/hundred-thousand/backpressure.patch) has it wait for the aggregators. It is not applied.

**Test.** None but the patch's. 6,000 hand-ins at once on one machine do not jam.
