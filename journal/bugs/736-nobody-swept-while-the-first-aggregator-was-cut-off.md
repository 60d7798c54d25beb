# 736. Nobody swept while the first aggregator was cut off

**Showed.** The first aggregator reached one store node of three. The others took its clusters, dead versions piled up to the quota, and training stopped.

**Found by.** A model testing the store.

**Cause.** Only the first aggregator that was heard swept and compacted, whether or not it could.

**Fix.** The first that is not cut off does both every 5 s. Every other does them once a minute, since a heartbeat does not show that a sweep succeeds. Both were already safe for several at once.

**Tests.** `tests/aggregator/test_who_sweeps.py`.

**Cost.** Two listings of the blobs a minute for each further aggregator, and rarely a second snapshot of one moment.
