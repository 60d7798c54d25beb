# 112. A barge raises a split server's memory by over a quarter

**Showed.** With 4,000 devices that skip the coordinator and send a large `Open`, a split server peaked at 249 to 329 MB, against 182 to 198 with 300. That is 1.37 to 1.66 times, and
the bar of [the flood benchmark](../flood-benchmark.md) is 1.25. It goes no higher with more callers, and the server's budget is 1,024 MB.

**Found by.** The review of `850ef65`.

**Cause.** A server has a connection for each slot and 64 more, about 600 with the small model, and each costs about 200 KB. Nothing shows whether a caller has a ticket until it has one of them.

**At first it stayed open.** Smaller windows and fewer readers were tried, and failed. A cap of about 300 met the bar when servers had that few slots. It would also halve the number of connections with which
a stolen device [keeps out those at its address](44-connections-can-be-hoarded.md), which is the worse fault, so it was not put back.

**Fix.** A device with a slot now takes up no place, and there are 368 for all others, however many slots there are. An aggregator has 384, so a split server is hardly the easier one to hoard.
With 4,000 callers the peak fell from 299 MB to 222 (1.87 times the calm one, and then 1.23). With 12,000 it was 241 MB, or 1.49 times, one run each.

**The bar of 1.25 is still missed,** and what is left is stated as a limit: up to 140 MB. Why 12,000 cost more than 300, with nearly as few connections, was not traced.

**Test.** `test_a_barge_gets_few_more_connections_than_a_calm_crowd`.
