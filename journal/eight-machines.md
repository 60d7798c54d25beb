# One replica over eight machines, and the store under real power cuts

Two questions are left that one machine cannot answer, since its links cost nothing and its page cache outlives a kill.

1. Does a SmolLM2-135M replica over 8 machines keep 85% of one machine's rate for each core, and learn as much, with links of ordinary speed?
2. Do real power cuts and partitions lose anything from the log's segments or the blobs' folders?

The smallest group that answers both has 8 machines that compute, and 3 for the store, the other servers and the devices.
Each was a virtual machine with 8 Zen 4 cores. Their links were tunnels that use those cores, with a round trip of about 1 ms. `fleettune emulate --cluster` needed no mending.

## The replica: 58%, so the aim is missed

One task, as in [one worker](one-worker.md), with no delays on the devices' links. Each column is **one run**. For the nights on eight, every machine was capped at 10 Gbit/s; what the tunnels could carry was not measured.

| Machines that compute | 1 | 8 | 1 | 8 |
| --- | --- | --- | --- | --- |
| Devices, and examples of each | 96 × 96 | 768 × 96 | 768 × 32 | 768 × 32 |
| The night | 93 s | 164 s | 362 s | 61 s |
| Tokens a second | 2,390 | 11,063 | 1,682 | 10,054 |
| ... for each engine | 299 | 173, or **58%** | 210 | 157, or **75%** |
| An engine's ms in passes, for a token | 2.21 | 2.17 | 3.06 | 2.26 |
| Engines' time in passes | 66% | 38% | 64% | 36% |
| Steps | 88 | 62 | 195 | 24 |
| Held-out loss, from 3.812 | 2.406 | 2.231 | 2.431 | 2.370 |

In the first pair the fleet grew with the machines. In the second it did not, and the 75% flatters: that single machine was a third slower at all its jobs, probably for its host's other tenants. By time in passes it is 55%.
A check of the store read some GB through four of the machines during the shorter night on eight, and one idle-priority scorer ran on one during the longer.

**Eight machines learnt no less**, on the same data and with an eighth of the steps. We had expected less.
But that is partly the single machine's fault: it did worse with 768 devices than with 96 and a third of the data. Its devices trained in turns, and its last 80 s had 4% of the examples, beside rehearsal. We have not shown which of those did the harm.

### Where the time goes

Seconds of the mean engine, from the traces that `benchmarks.speed.timeline` reads:

| | 1 machine, 96 devices | 8 machines, 768 × 96 |
| --- | --- | --- |
| Passes | 61.5 | 61.7 |
| Idle, while its own machine takes passes | 13.6 | 30.7 |
| Its machine idle, while another takes passes | | 38.5 |
| Collecting the sums, and the optimizer | 5.6 | 15.0 |
| Sending out the weights (12.8), and idle for devices | 9.9 | 14.8 |
| Start and end | 2.4 | 3.8 |

**We blamed the links beforehand, and they cost a sixth of the night.** In a step each machine sent 30 to 45 MB and received 27 to 42, devices' tensors included. Five holders each take seven sums of 3.8 MB, in 0.23 s, and send seven copies back, in 0.21 s.
At 1 Gbit/s those bytes alone would take 0.21 s each way. That night was not run: it was started while the last still held its ports, and there was no time for another.

**Uneven dealing costs 42%.** With 96 devices on a machine, a step's passes are dealt at once, a group to each engine. A larger cluster has larger passes, and they no longer fit.
Split servers hand them over as others go forward, the groups are no multiple of the engines, and an engine that waits for its gradients takes another group.
So in one step of 3 s, engines had from one group to four, of about 1 s each, and all 64 waited for the one with most. The same idling took 26% of the single machine's night with 768 devices.
Giving each pass to the engine that has had the fewest positions in that step is the first thing to try. It was not built.

## The store: nothing was lost

A power cut here kills every process without closing its connections, and drops all that was not synced. It tears no block, and any sync saves every new name, so it cannot show a missing sync of a folder.
Each machine was started again 1 to 5 s later. `benchmarks.store.recording_writer` wrote throughout, deleted nothing, and then read everything through each node alone.

| Fault | No entry was confirmed for |
| --- | --- |
| One node's power | under 1 s |
| Two nodes' power, 0.6 s apart | 15.0 s |
| One node cut off | 8.0 s |
| ... and 20 s later the power of the other two, which alone had the newest entries | 15.6 s |
| All three parted from one another for 12 s | 15.1 s |
| All that one node sends lost for 15 s | 5.1 s, as it healed |
| The writer and one node cut off for 15 s | 15.3 s |
| All three nodes' power at once, three times, in a second store | 15.7 to 16.7 s |

Every node had all 74,066 confirmed entries and 6,618 blobs of the first store, and all 3,354 and 648 of the second, once and in one order.

A deployment with 400 devices and the small model ran beside each, with its store, coordinators and aggregators on the same three machines.

- **The first** met the first four faults in its second night, the first of them with over four fifths trained and the rest in its tail. Every device was merged in full, and the audit found each of both nights' 2,876 acknowledged updates in one version.
- **The second** trained on after each of the three cuts, but had reached only 89% when the machines' time was up. **It was not audited.**

So a night of 60 devices was cut on one machine, by shutting down the ext4 file system of all three nodes at once, as `benchmarks.store.power_cuts` does: at 26, 53, 75 and 91% of its examples. Every device was merged in full, and the audit held for 365 acknowledged updates.
