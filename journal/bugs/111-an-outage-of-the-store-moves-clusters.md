# 111. An outage of the whole store moves clusters

**Open** in part.

**Showed.** With three aggregators and three clusters, four outages of 12 s made ten takeovers, where there was one before bug 46's last fix.
Nothing that was acknowledged is lost, but each takeover costs what a restart does (bug 3).

**Cause.** An aggregator that regains the store believes its peers' last word, that they are cut off. Judging by the logs, it may also propose a takeover
before it knows that the store is out of reach, and that lands when the store is back.

**Fix.** An aggregator takes no cluster until it has had the store in reach for 4 s. That mends only the first cause: two runs then had one takeover, and eight.
Asking the store for its last entry before any takeover gave none in one run. It was not kept, since it had no trial under load, where a slow store might stop all takeovers.

**Test.** `tests/aggregator/test_cut_off.py`. `test_an_outage_of_the_store_is_not_taken_for_the_loss_of_its_peers` is expected to fail.

**Cost.** After an outage, a lost owner is replaced up to 4 s later.
