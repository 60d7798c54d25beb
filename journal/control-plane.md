# The control plane at the size of a fleet

`python -m benchmarks.control_plane` drives real coordinators, aggregators and store nodes with light devices, on the
small model. These runs shared eight cores with much other work, so a process often got half a core or less. Trust the
processor seconds, which crowding still inflates, and not the wall times.

## Measured

| What | Result |
| --- | --- |
| 40,000 first check-ins, two coordinators | All recorded, in **143 s: a miss of the minute**. Each costs a coordinator 4.9 ms with its handshake and `Hello`, the client 5.3 ms, a store node 0.5 to 0.9 ms, and every reader of the ledger 0.27 ms. A minute needs 3.3 cores of coordinators, so four of them (projected). See [below](#check-ins-on-machines-of-their-own). |
| 1,000 split servers | All joined in 44 s, and a fifth were killed and replaced in 34 s. At rest the busiest process, a store node, took **0.21 core**, and a coordinator 0.07. |
| 12,000 updates of one cluster | **One version held all 12,000.** An earlier run was closed while the last few were being summed, and made two. In that run an update cost the owner 21 ms and a store node 7 to 10; the owner peaked at 241 MB, and a store node at 895. |
| Three aggregators and two store groups, against one and one | 1,500 updates were taken in in 42 s against 59. A store node's cost fell from 10.1 ms an update to 5.7. The owner's fell only from 27 to 23, since others take just its overflow. One run each. |
| 18 nights of 30 updates | Blobs level off at 14 versions and 2 snapshots, and the ledger's state at 8 KB. The log grows by 27 KB a night. The blobs' files took 16 to 29 MB over the last five nights. They come in 8 MB pieces, so a slow creep would not show. |

## Check-ins, on machines of their own

Was the 143 s the coordinators' or the load's? Both. One run each, with the calls spread over 40 s. A time includes up to 10 s for which the last callers are
held in a lobby.

| Coordinators | All on one quiet machine of 8 cores | Each server on its own machine of 2 cores, and 16 machines calling |
| --- | --- | --- |
| 2 | 107 s | |
| 3 | 105 s | |
| 4 | 104 s | 66 s |
| 6 | | **49 s** |

On one machine more coordinators change nothing: the run needs over 600 processor seconds, and the callers take 270 of them. `python -m benchmarks.callers`
calls from other machines. In the night on 128 machines, six coordinators recorded 32,000 real devices, all calling at once, in 54 s.

**Two coordinators cannot do it in a minute.** One takes about 200 a second, and its event loop is then full. The profile is flat: gRPC and system calls are about
half, and the desk's own work a sixth. Placing a fingerprint now takes 7 µs in place of 56, which does not show in the total. I also expected the devices' own
client to be much lighter than the benchmark's. It is not, at about 7 ms a call. Allow one coordinator for every 7,000 devices that must be heard in a minute.

## What was found

**Intake starved the merge.** Each update was checked on a thread of its own, and the merge had one among them, all
fighting for the interpreter. Of 1,000 updates, the last was merged 11 s after it was saved, and those that had fallen off the
shelf were fetched and decoded again. Now checks and sums take turns on one thread, and the merge sums all that waits in
one turn. It ends within a second or two of intake.

I expected that to halve the 26 ms that an update cost. It is 20 to 27. The arithmetic alone is 6.5 ms: decoding 1.5,
probing and checking 0.7, summing 3.3, and so on. The rest is two TLS links, gRPC, hashing and copying, and no function
has over 8% of the profile. There is no cheap factor of two here.

**Intake spread too late.** A device goes to the next aggregator only when the owner says that it is busy. That was at 256
waiting, six seconds of work and near a device's timeout. It is now 96.

**Two runs measured the client.** With all 1,000 stand-ins in one process, it could not answer the store's pings and
never finished. With thousands of handshakes begun at once, the check-ins' clients spent 45% of their time collecting
garbage and the rest on dials that were shed; I stopped two such runs unfinished after two minutes. The client now has 32 dials
open in each process. Even with ten processes, some stand-ins waited over 15 s for the store while joining. I blamed the
barrier that each one commits, but 1,000 of those take 0.2 s. Starved cores are the likely cause; it is not proved.

## What gives out first (projected)

This is of the first design. The ledger has since been trimmed, and [measured at ten times the fleet](a-year.md).

A night of 120 million examples in legs of 256 is 470,000 updates. Take 1,000 machines as 8,000 split servers.

| Part | Its limit | At 1,000 machines | At ten times the fleet |
| --- | --- | --- | --- |
| **A cluster's owner** | About 45 updates a second, on one core; [about 90](scaling.md) when its peers take them in, which halves the times in this row | **First.** Three clusters need an hour for the night's updates, however many servers there are. Only longer legs get past that, and they mean fewer versions. | **First.** Ten hours, against a window of four, unless legs are three times as long. |
| A store group | 100 updates a second for each core of a node | Add groups. | Add groups. |
| Heartbeats | 0.2 core of each node of the first group for 1,000 servers, and 0.05 of each coordinator | 1.6 cores and 16,000 connections on each of those nodes, and 0.4 of every coordinator's one loop. **Second.** | No change. |
| Check-ins | 200 a second for each coordinator | No change. | 33 coordinators for a minute, or 4 for eight minutes. |
| Reading the ledger | About 3,700 records a second, which no added server raises | 2 records an update: ample. | 400,000 sightings take every reader 108 s. |
| The ledger's size | Under 1 KB an update, never trimmed | 64 GB last about 140 nights. | **Second:** about 14 nights. Seven nights' answers are 33 million entries in every reader's memory. |
| A restart | Snapshots are taken only when a round closes | Up to a million records to replay: minutes. Its peers carry on. | Ten times that. |

The cure for the first is in the arithmetic: a sum of sums is the same sum. Any aggregator could add up what it takes in
and hand the owner one matrix a cycle. The ledger would have to record which updates each partial sum holds. It is not built.
