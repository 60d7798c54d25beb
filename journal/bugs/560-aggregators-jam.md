# 560. Aggregators jam when legs end faster than they are taken in

**Showed.** 29,000 legs waited for an answer, their devices' retries took the aggregators' time, and the night never recovered. It merged 64% of its examples, and lost none that was acknowledged.

**Found by.** [The night of 100,000 devices](../hundred-thousand.md#the-night).

**Fix.** That of [bug 810](810-a-backlog-of-updates-jammed-an-aggregator.md). The large night has not been run again.

**Test.** `tests/aggregator/test_backlog.py`.
