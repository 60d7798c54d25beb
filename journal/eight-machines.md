# One replica over eight machines, and the store under real power cuts

Two questions are left that one machine cannot answer, since its links cost nothing and its page cache outlives a kill.

1. Does a SmolLM2-135M replica over 8 machines keep 85% of one machine's rate for each core, and learn as much, with links of ordinary speed?
2. Do real power cuts and partitions lose anything from the log's segments or the blobs' folders?

The smallest group that answers both has 8 machines that compute, and 3 for the store, the other servers and the devices.
