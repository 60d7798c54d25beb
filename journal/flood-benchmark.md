# Twelve thousand devices in one second

`python -m benchmarks.control_plane.flood` sets 12,000 light devices on one coordinator, one split server and one aggregator, and
compares them with 300 that have as much work. Legs are one step, the hardest case for everything but the arithmetic.
These runs shared eight cores with much other work, so wall times are rough. The flood's figures are from its first
390 s, when 3,773 devices had been served. A later run went to the end: see below.

| | 300 devices | 12,000 | Ratio |
| --- | --- | --- | --- |
| Split server's peak, with a budget of 1,024 MB | 744 MB | 723 MB | 0.97 |
| Aggregator's peak, with 96 MB at rest and a budget of 256 | 187 MB | 210 MB | 1.12 |
| Coordinator's peak | 143 MB | 479 MB | 3.3 |
| Updates for each processor second of the split server | 24.0 | 22.8 | 0.95 |
| Updates a second | 11.3 | 9.7 | **0.86** |
| The same, after the first minute | | 10.5 | 0.93 |

The flood stops at the coordinator, which spent over half a core on handshakes with devices that it sent away again. The first minute,
while all of them shook hands, ran at under half the calm rate.

An earlier run fell to between 1 and 7 updates a second, against a calm 11.4. The ledger showed why: three legs were seated
at a time, and each took seconds, because its device was queued in one starved process behind thousands that were
dialling. The light devices had claimed no pace, so the coordinator took them for quick ones. They now claim half a second
a round trip, in both runs.

## To the last device

One later run, at `3706dd2` and on the same crowded machine, was left to finish. **All 12,000 were served**, in 555 s.

| | 300 devices | 12,000 | Ratio |
| --- | --- | --- | --- |
| Split server's peak | 264 MB | 345 MB | **1.31** |
| Aggregator's peak | 147 MB | 177 MB | 1.21 |
| Coordinator's peak | 137 MB | 491 MB | 3.6 |
| Updates a second | 22.7 | 21.6 | 0.95 |

Nothing was changed for floods in between. The rate now meets its bar of 0.9, as the first run's did after its first minute. The split
server is at a third of its budget, and over its bar of 1.25 times. Its calm run lasted only 40 s; I did not find what the rest is.

## A flood that skips the coordinator

Nothing stops a device dialling a split server or an aggregator directly, and each connection may send 128 KB before
anyone looks at it. So each server now takes a bounded number of connections. With every device sending 150 KB to both:

| Peak | 300 devices | 12,000 | Ratio |
| --- | --- | --- | --- |
| Split server | 140 to 144 MB | 254 to 256 MB | **1.8** |
| Aggregator | 130 MB | 159 to 173 MB | **1.2 to 1.3** |

The later run gave 1.9 and 1.1. That is bounded and within budget, and over 1.25 times. The 300 never fill the connections. A lower cap would meet the
ratio, and would shut out honest devices while those that have just left still hold their lines.

## Fewer connections

A split server was at 1.3 times its calm memory in a flood and 1.9 in a barge, against a bar of 1.25. A bare server with 768 connections
showed where it goes:

| Each connection sends | Added memory |
| --- | --- |
| 10 bytes | 87 MB |
| 150 KB, refused unread | 100 MB |
| The same, with gRPC's window, read chunks or socket buffer cut to 4-32 KB | 113 to 116 MB |
| 150 KB as an `Open`, which must be read to be judged | 241 MB |
| 192 connections, the first, second and fourth of those | 24, 30 and 48 MB |

I had blamed the 128 KB that a caller may send ahead. But a connection costs 113 KB before it sends anything, so only their number matters.
I also tried reading only eight `Open`s at a time. That made it worse, 66 MB against 48, since those that wait keep their buffers.

The cap was four connections for each slot and 256 more, because a device kept its line for 10 s after each leg. Now it is one for each slot and 64 more.
Up to 32 devices may stay between legs, which spares a small fleet its handshakes, and `CloseReply` asks the others to hang up.

On the shared server half, one run each on a crowded machine. The [earlier run](../benchmarks/results/flood-with-extra-clusters.json) came before
[copies of a fingerprint counted once](hostile-devices.md), so its light devices were probably parted into many clusters.

| A split server's peak, at `9056473` ([raw](../benchmarks/results/flood.json)) | 300 devices | 12,000 | Ratio | At `60fcfb8` |
| --- | --- | --- | --- | --- |
| A night, to the last device | 645 MB | 668 MB | **1.04** | 1.16 |
| A barge | 153 MB | 174 MB | **1.14** | 1.11, and 1.80 with the old cap |
| A calm night, and a barge on top of it | 645 MB | 651 MB | **1.01** | 1.02 |

All 12,000 were served both times. The night's ratios are helped by a calm peak that has grown from 264 MB, and the barge's by 300 devices now filling the
connections too. Against a server at rest a barge is 1.44 times: it adds 53 MB where it added 183. In the flooded night the aggregator reached 1.15
times its calm peak and the coordinator 2.4; in the earlier run, 1.8 and 4.7.

What is left: a barge that stays on the line takes every connection for 10 s, under either cap, and devices with tickets wait that long. A hostile device may
make an `Open` as large as a step's tensor, since gRPC has one size limit for all calls.

## With the worker

One run on six cores, which the devices shared, with the flood ended after 300 s ([raw](../benchmarks/results/flood-with-the-worker.json)). A split server's memory no longer includes its engines', so the same megabytes make a larger ratio.

| Peak, MB | 300 devices | 12,000 | A barge of 300 | Of 12,000 | A calm night under that barge |
| --- | --- | --- | --- | --- | --- |
| Split server | 123 | 133 | 162 | 241 | 224 |
| Aggregator | 177 | 193 | 158 | 207 | 282 |
| Coordinator | 152 | 478 | 106 | 115 | 152 |
| Updates a second | 22.1 | **5.3** | | | 22.1 |

**The flood's rate is 0.24 of the calm one, against a bar of 0.9,** and 1,617 devices had been served by the end. The coordinator used 1.3 cores throughout, and the devices 2.9. The cause was not traced.

The run of 5.3 updates a second shared its cores with tests. Commit `3a73fcee`, before the changes against idlers and barges, made 13.8 over its first 180 s. With one run each, we cannot tell a regression from noise.
