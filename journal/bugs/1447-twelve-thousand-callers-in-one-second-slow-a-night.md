# 1447. Twelve thousand callers in one second slow a night

**Found by.** A model running the flood benchmark on 0.2.0 (K37).

**Showed.** The night ran at between a quarter and 60% of its calm rate, where the callers shared six cores with the coordinator. The bar is 90% ([the runs](../flood-benchmark.md#with-the-worker)).

**Cause.** Not traced.

**Fix.** None. It was not measured again after the fix of 810.

**Test.** None: it is a rate, which only `benchmarks/` measures.
