# 1643. A slow link between two workers stalls their cluster

**Showed.** The link between two lent machines was held to 2 Mbit/s, by dropping packets, at `recipe.version_rank = 96`. Six devices saved nothing in 100 s, no leg was given up, and `status` did not name the link.
That is one run with no control, and the store's disks were slow meanwhile. An earlier tester saw stalls of 58 to 112 s.

**Found by.** A model testing the fix of [703](703-a-broken-link-between-workers-stops-the-night.md).

**Cause.** By reading: every step waits for the sums and the weights that cross that link. Only a link that fails is done without, and this one shows signs of life throughout.

**Open.** A limit of 10 s on an order that is passed on was tried in simulation, with its links then counted as broken. Over slow links, the median device stored about 780 passes in 120 s, not 2.
But with sound links and sums that take 12 s to compute, as a large model's may, it stored 3 and not 10, nine replicas were lost, and a sound worker was left out. An owner would need each link's rate, which no worker reports.

**Test.** `test_every_device_trains_on_when_links_between_workers_become_slow`, expected to fail.
