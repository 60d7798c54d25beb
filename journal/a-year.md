# A ledger that lasts a year

## The problem

The log was never trimmed, and filled its quota in 40 to 110 nights. Every reader begins by appending a tick and retried
that in silence, so then no server started and no command ended. A year's snapshot was 273 MB, mostly a position for each
file of each device, and a reader that had not loaded it in 10 s replayed the log from its first record instead. Each new
token copied all the others, so 40,000 of them cost every reader 44 s. The second design makes it worse: a split server
now appends 2.3 KB every 1.5 s, and a night of 40 minutes is 580,000 records and 665 MB.

## Where the old records go

An archive that is kept for ever grows for ever, so it cannot be on a disk that must level off. These were weighed by
reading, and only the last was built.

| | Against |
| --- | --- |
| Move trimmed records into compressed blobs | Still on the store, so they too must expire. Backups, the audit and `status` would each need a second way to read. |
| Each store node writes files beside its data | That disk grows instead. |
| Trim only what has been archived | A forgotten timer stops the fleet, which is the fault being mended. |
| **Keep 14 rounds in the log; a command copies them out** | Records that nobody copies within 14 rounds are gone. The command says so. |

The archive holds the audit's lines and not the records, since a record means nothing without its release's rules.

A trim must never rest on a half-written snapshot, and the list of blobs includes those. A record that announces each
snapshot cannot be appended to a full log, which is when it is needed. So the key gives the size, and a snapshot is whole
when the store has that many chunks. A reader that falls behind the trim simply ends and is restarted: servers hold
references into the state, and swapping it under them would be a new way to be wrong, for a case that takes two weeks to arise.

## Measured

40,000 devices, each with a token of its own, four legs a night, and the longest bookmark, as a new file each day gives.
[The raw figures](../benchmarks/results/year/) are of single runs on a crowded machine. A start is a real coordinator's,
from its process to its health check, just as the next snapshot falls due.

| Every night through the rules; three through a real store too | Night 1 | Night 30 | Night 365 |
| --- | --- | --- | --- |
| A snapshot | 26.7 MB | 25.5 MB | 25.5 MB |
| The reader that went through every night | 277 MB | 258 MB | 273 MB |
| A start | 6.1 s | 5.5 s | 3.6 s |

| Thirty nights, all through the store, with 5 cycles to a leg in place of 70 | Night 1 | Night 7 | Night 14 | Night 20 | Night 30 |
| --- | --- | --- | --- | --- | --- |
| A node's disk | 0.3 GB | 2.0 GB | 4.0 GB | 4.0 GB | 4.0 GB |
| A start | 4.8 s | 6.8 s | 4.0 s | 4.8 s | 4.2 s |

The slowest of those starts took 10.4 s, for 4.1 s of processor. The tokens and joins take under 2 s. **Projected:** with
all 70 cycles the disk levels off at 10 GB. A four-hour night writes 3 GB, so the default quota keeps three or four of
those and not 14.

**Not measured:** 365 nights through the store, and the coming and going of updates' blobs, which are made-up keys here.
Two things still grow: each device that ever joined, and two versions' blobs for each cluster that has ended.

## Wrong guesses

**I took 100,000 records to be a second or two of replay.** The first start took 15.4 s. A replica's update names 55 legs, and
cost 267 µs to decode and apply, of which about 150 were Python's garbage collector walking the whole state again and again.
The state has no cycles, so its many small objects are now hidden from the collector: 120 µs, which every running server
saves too. And a snapshot now falls due by bytes as well as by records.

**I forgot `status`.** It replayed up to two whole nights, which is now minutes. It starts from a recent snapshot.

## Ten times the fleet

The benchmark has since been replaced: see [the later runs](tenfold.md).

One real coordinator, the leader, after seven nights of 400,000 devices and in the middle of the eighth: 70,000 legs and 1,250
split servers, made up, whose 880 records a second go through a real store. Then 8,000 light devices really check in. I did
not run 400,000 real check-ins, nor an aggregator.

| | At first | With answers packed | And a slower count of legs |
| --- | --- | --- | --- |
| Its memory | 1,950 MB | 740 MB | 790 MB |
| Its start, with no tail | 8.0 s | 5.0 s | 3.6 s |
| Its longest silence as the round closes | **4.0 s** | 1.6 s | 1.0 s |
| Its core, with nobody calling | 15% | 36% | 21% |
| 8,000 first check-ins | 106 s | 84 s | 86 s |

The load differed between the runs, and the trials of clusters arrived between the first two.

**The answers gave out first.** Seven rounds' were 11 million objects in every reader, and dropping a round's made the
coordinator silent for 4 s, which is just when its peers take it for dead. Nearly all are a plain yes, so a closed round's are
now a sorted array of leg numbers.

**Next is the coordinator's one event loop.** It took 93 check-ins a second, against 200 in a small fleet. In a profile, only
a tenth of the samples were in its handlers. Passes over every leg or device took 30%, the clustering 15%, and the
ledger 17%. At five for each device the night needs about 830 check-ins a second, so nine coordinators (projected). That scales only while each has
time to spare after reading every record: at 21% of a core here, the end is near five times this fleet. An aggregator
also passes over every leg for each version, and may well give out sooner.

## Snapshots and trimming in detail

A snapshot is the ledger's state as one blob. A reader loads the newest, however long that takes, and replays the log
from there. If it is damaged, the reader tries the one before. One is taken when a round closes, and the first
aggregator takes one every 32 MB or 100,000 records: less often in a huge fleet, and more often under a small quota.

`fleettune status` reads none of it: it asks the coordinators, which have. If none answers, it starts from the newest snapshot, and
counts refusals and versions from there. The dashboard reads the whole round once as it starts, which takes minutes at 40,000 devices.

The first aggregator trims the log behind a snapshot. It keeps the records of the latest `aggregator.ledger_rounds`
rounds and the last snapshot of each, but never more than 70% of the log's quota. The two newest snapshots are always kept.

- A server that falls behind the trim ends, and `fleettune up` starts it again from a snapshot.
- A reader that finds the log full takes a snapshot and trims it, so a deployment can always be started.
- `fleettune trim` drops every past record, and works on a store that takes no writes.
