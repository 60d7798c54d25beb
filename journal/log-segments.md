# The log in segments of our own

All figures are measured, with three nodes and their clients on three shared cores of a busy machine (load 40 to 100 on 32 cores).

## The problem

NATS takes what a disk lacks for deleted, and as a leader has its peers delete it too. That could lose confirmed entries
([202](bugs/202-one-damaged-file-erased-the-sound-copies.md)), and kept a sound store from starting after a power cut
([179](bugs/179-a-power-cut-after-a-deletion-stops-the-store.md), [259](bugs/259-a-torn-fetch-is-taken-for-damage.md)).
[The gate](store-gate.md) had grown to 1,700 lines that read NATS's private files and guessed which absences were deletions.

## The plan, and why it was not enough

The plan was one stream for each segment, sealed and dropped whole, so that no live stream ever deletes and any gap is damage.
I tried its premise first: a stream with `deny_delete`, from which nothing was ever purged, on NATS 2.15.1 with no gate.

| Step | Of 30 messages, each node has |
| --- | --- |
| Written | 30, 30, 30 |
| One file is removed from node 0, which then leads | 21, 30, 30 |
| Node 1 is away for one snapshot, and catches up | 21, **21**, 30 |
| So is node 2 | 21, 21, **21** |

A leader's snapshot lists its gaps as deletions whatever the stream's settings are. A gate could now call every gap damage, but
it still could not look between a file's going and NATS's next snapshot. So a copy outside NATS, made before an entry is confirmed, was needed in any case.

| Option | Verdict |
| --- | --- |
| Streams as segments, alone | No: see above. Each segment is also a Raft group, and with three or more no two nodes need hold the newest of all. Not built. |
| That, and a copy of each batch as a blob | Not built. It keeps every reader of NATS's files, and adds a put to each append: a request and tens of milliseconds on S3. A follower would still need to be told what has been copied. |
| A copy made a moment later | No. It shortens the window of 202, and does not close it. |
| PostgreSQL with such a journal | Not needed. An earlier trial failed over in 20 s. |
| **The copy on the nodes' own disks, and NATS's stream in memory** | Chosen. Once every confirmed entry is in two such copies, NATS's files add nothing but their faults. |
| SQLite for that copy | Not built. A damaged page can hide more than its own rows, and a trim would be a deletion from a live file again. |

## The design

NATS elects and orders, as before. A node only copies what NATS has committed, and an entry is confirmed when two nodes say that they have synced it.
There is no vote and no timer in that. What is ours is the old gate's rule for three stopped nodes, which now compares our files and needs all three.

- **Every write repeats the log's first and last number.** That is what tells a hole from a trim and from a torn last write. Nothing is ever overwritten:
  each start begins a new file, and a repair is appended like anything else.
- **One frame for each sync**, not for each entry. A power cut can write a batch's pages out of order, and with a checksum for each entry that would look like a hole.
- **A frame begins with a hash of the store's identity**, so a reader can go on after damage, and no device's text can pass for a frame.
- **NATS's folder is wiped at each start.** A restarted node is always the empty-disk case, which the gate's first rule already covered. Three stopped nodes begin a
  new cluster, the generation, so there is nothing of NATS's to recover.
- **A disk is ranked by the generation whose base it has reached**, not by the one that it has joined. Otherwise a laggard that joined and crashed would outrank the disk with the log.
  The joined one is kept too, so that no generation's number is used twice.
- **A writer looks for its own entry in the confirmed log.** NATS's yes only says where. An append names its generation, so after a new one the writer reads up to its base,
  and sends again only if the entry is not there.
- **A vouched pair is a generation of two**, which gives way to one of three as soon as a third node waits. That mends [260](bugs/260-a-vouched-pair-needs-a-third-node.md) with no change of membership.
- **The newest disk is passed over if it has a hole that no other can fill**, provided that both others are sound: the entry was then on one disk only, and never confirmed.
  Without that, one flipped bit in an unconfirmed entry would stop the store.

[109](bugs/109-the-start-gate-waits-when-it-cannot-tell.md) stays, as the price of surviving an old disk. Its argument never rested on NATS.

## What it gained, and cost

Entries of 1,150 bytes, on a real disk. Three runs of each, in turn; the ranges are over all three.

| | 0.1.0 | Segments |
| --- | --- | --- |
| One append in flight, median | 1.5 to 2.4 ms | 3.5 to 4.3 ms |
| 256 in flight, a second | 8,000 to 9,900 | 4,300 to 4,500 |
| At 300 a second: 99th percentile | 8 to 12 ms | 33 to 36 ms |
| At 300 a second: cores, all three nodes | 1.1 | 2.1 |
| Written for each entry under load, all three nodes | 7.8 kB | 3.8 kB |
| A reader's replay, entries a second | 21,000 to 29,000 | 53,000 to 57,000 |
| From three killed nodes to the next append | 6.7 to 11.1 s | 3.4 to 3.5 s |
| A start's check of each GB | 7 s (from before) | 0.8 to 3.1 s |
| Seconds of 45 under half the rate, with the leader's disk slow, and hung | 14 and 6 (from before) | 0 and 0, in one run each beside other tests (a follower's: 3) |
| Lines of `store/`, without the blobs' | 4,046 | 3,717, with 150 new ones of other work |

Appends are half as fast, since each now passes through three Python processes. The night of 40,000 devices needs 210 a second, and 820 at its peak, so I left it.
Two small savings changed nothing that I could measure under load: a node no longer hears its own status, and looks at its peers once less each second (idle: 9% of a core to 7%).
The next would be to sync at most every few milliseconds. The test's nodes ran on asyncio's own loop for this table, and real ones run on uvloop.

A failover is NATS's, as before: 4.1 to 7.5 s in 20, each just after another node had rejoined with an empty memory.

## Faults

| Run | Result |
| --- | --- |
| 87 real power cuts on ext4, of one to three nodes, with a trim every second or so; most with a partition or an earlier cut, and an old, empty or damaged disk | None of 48,737 entries lost or doubled, and no wait for an operator |
| 50 more such cuts, after the last fix below | None of 23,263 lost or doubled. The longest pause was 18 s |
| 50 random crashes with old and empty disks, seeds 2 and 3 | None of 25,580 lost or doubled. The longest pause was 10.5 s; on 0.1.0 it was 14 to 21 s |
| 126 kills, pauses and partitions with no wait between them, so also while a generation began | None of 17,957 lost or doubled. Writes went on at most 9 s after the last of each six |
| A file system really full for 15 s, under the leader, under two nodes and under all three | None of 3,158 lost or doubled. With one full, appends went on. All were level at most 4 s after there was room |

**Of the 75 cuts that I timed one by one, two paused appends for 20 and 31 s**, and the others for under 9 s. In both, one node had been cut off, and came back just as a second died.
NATS logged that its catch-up would retry. As I read its source, a deposed leader gives up one uncommitted entry in each such round, which takes seconds when nothing else is written.
One of the two ended by the 18 s rule. My first guess, that a node with an empty memory is slow to vote, was wrong: see the 20 failovers.

### That pause, reproduced

`benchmarks.store.return_as_another_dies` cuts the leader off under load, and lets it back as another node is killed. Three runs of eight cases each, at once on three busy cores.

| | Median, s | Longest, s |
| --- | --- | --- |
| As it was | 11.6 | 24.2 |
| A write that adds nothing every 20 ms, to hurry the rounds (not kept) | | 118, and all three runs then gave up at 120 |
| The two begin a generation alone after 10 s | 8.6 | 18.5 |

My guess was that each write starts a round. But the writes also reached the deposed leader, which then had more to undo. That showed that the pause has no bound: it grows
with what was in flight. So the two no longer wait for NATS. A process that has caught up and never ended knows that its disk is not old, which is all that `vouch` says.
**The aim of 10 s is missed.** Giving up sooner would turn ordinary elections, of up to 9 s, into new generations, and those interrupt the bus.

## What I got wrong

- **The gate's watch for a stall wrote to the stream every second**, so it fed a cut-off leader with entries to undo. It now writes only while nothing moves and both peers answer.
  It also counted its own process's pause as a stall.
- **The marks were only in the segments.** A review showed that two disks which had both lost their newest file passed for sound and shorter, where 0.1.0 had waited. A copy is now written every 2 s.
  What is left: two disks that both lose only their last 2 s look like two old disks.
- **Asking for the log's end no longer touched a disk**, so `status` called an idle store well whose three disks hung. It now has two nodes sync a write that adds nothing.
- **A vouch used to start a node with no peer at all**, which was of no use. It now waits for a partner.
- **Blobs were repaired only for a store that a client had named**, so after a restart of all three an idle store kept two copies. A test of identities found it.

## Not tried

Separate machines, and any other release of NATS, although nothing reads its files now.

## The package is not shorter

`store/` was to end shorter than 0.1.0's 4,247 lines, and has about 5,100. Putting the gates on the blobs' calls took out a second protocol, and the fixes above added more.
Going through it file by file, I found some 400 more lines that could go with nothing lost, which is not enough, and left them. The rest would each cost a fault test:

| Could go | Lines, roughly | What would be lost |
| --- | --- | --- |
| Holes in segments, for SQLite and a disk that is sound or empty | 150 | Disks that are damaged in different places mending each other |
| Each put's ID and the tombstones, leaving all to the sweep | 110 | A deleted blob staying deleted |
| The blobs' own calls, for aiohttp | 45 | Nothing, but the frames and the limit on silence would stay |

## The log's contract, and the gate in detail

| Call | Promise |
| --- | --- |
| `log.append(data)` | Returns once the entry is *confirmed*: synced on two nodes. It lands once, however often it was resent. After 30 s it raises `StoreUnavailable`, and the entry may still land. |
| `log.follow(after)` | Every confirmed entry, in one order, with no gap and no repeat. It raises `Trimmed` if the next is gone. |
| `bus.publish` | Best effort, at most once, in each sender's order. |

A resent append is recognised for 15 minutes or 128 MB. The ledger judges a later copy like any late record.

A node takes three ports in a row. The first is for clients and peers, and needs a server's certificate. The second is for
its peers' NATS routes. Only the node itself uses the third.

A node that returns with an old disk cannot tell, so no node trusts its disk at a start:

1. **Both peers are running.** It joins once both hold everything without it.
2. **All three are stopped.** They compare disks, and begin a new *generation* from the newest log.
3. **Otherwise it waits**, and logs why.

Running nodes also begin a generation if nothing is confirmed for 18 s. With the third silent, two do so alone after 10 s.
Each new generation interrupts the bus for a few seconds.
