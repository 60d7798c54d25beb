# Twelve thousand devices in one second

`python -m benchmarks.flood` sets 12,000 light devices on one coordinator, one split server and one aggregator, and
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
