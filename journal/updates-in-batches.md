# Updates in batches, and a store that holds a fleet's lists

**The problem.** An update cost an aggregator 18 to 39 ms of a core, and the store up to 65. The aim was a third of each.
[Lists of lines](list-of-lines.md) had also added two to seven lasting blobs for each device, which no large store had held.

## Where the time went

`python -m benchmarks.store.update_costs` has real connections hand in made-up updates of 20 KB, or pages of 1 KB. It takes off what the servers use while nobody calls.

- **The store was paid by the call.** A put is three calls to each of three nodes, a file's sync and a folder's. Its record is another sync on each node, and an echo from each to every reader. The bytes, at 14 ms for each MB, were a sixtieth of it.
- **Four chores passed over every blob, or every device.** Each node read its folder every second, and fetched both peers' whole lists every two. The sweep listed the store twice every five, and `status` listed it at each poll.
  One missed blob also made a server pass over all devices at every heartbeat, for good.
- **Stacking copied each factor four times, in float64.**

| The roofline for one update | Small model, 20 KB | 1B at rank 32, 2.8 MB |
| --- | --- | --- |
| The aggregator: a handshake and a call through gRPC and the door, measured by thread | 4.3 ms | 4.3 ms |
| ... TLS for one copy in, three out and one back, and two hashes, at about 1 GB/s each | 0.1 ms | 20 ms |
| ... stacking: 740 million operations at 100 a nanosecond | 0.05 ms | 7 ms |
| The store: a file made, synced, renamed and deleted on three nodes, estimated | 1.5 ms | 1.5 ms, and 40 for the bytes |

## Options

| | For | Against |
| --- | --- | --- |
| Packs: many updates in one blob | Two syncs for a batch | A new rule for the sweep, which must spare a pack whose records may yet land. One lost pack loses many lists, and lasting lists pin their packs |
| Updates inside the log | No blob at all | Every reader gets every byte |
| One record for many updates | Fewer messages | Every reader of the log, and the audit, gets a new case |
| **Batches in time only** | Nothing stored changes, so neither do the sweep's rule, backups or the audit | A file and a sync for each blob remain |

Only the last was built.

## What was built

1. **Batches.** Up to 32 updates, or pages, share one check on the thread, three calls to each node and one sync of the folder. A node sends all their files to the disk before it waits for any.
   Their records are proposed in one turn of the loop, so the log syncs and echoes them together. An update is acknowledged exactly as before: once its own blob is on two nodes, and its own record is confirmed.
   An aggregator sends four batches a second unless they fill, and saves up four turns, so a small fleet never waits. An owner reads others' updates in batches too.
2. **A page that the aggregator's own state would take asks nothing of the log first**, since the ledger judges it anyway.
3. **Nodes compare digests of 4,096 shards**, and list only those that differ. A deletion asks only for its own blobs' copies, and usage is a running sum.
4. **Chores rest in proportion to their size.** With 200,000 blobs a node reads its folder every 200 s. With 100,000 devices, lists are swept every eight minutes, and all else every five seconds.
5. **Stacking keeps a scale for each row, and copies no factor.** Only rows that float32 cannot square take the old way.

## Measured

Three cores of a machine at a load of 45 to 100, with blobs on the nodes. The old source is 48ebc51c. 900 updates were offered at 60 a second to two aggregators, three times each and in turn.
The first new run lacked the fifth change and the pause in waiting.

| | Before | After | Aim |
| --- | --- | --- | --- |
| The store, ms an update | 18.6, 16.4, 18.7 | 5.0, 6.0, 5.6 | A third: **met**, at 31% |
| The aggregators, ms an update | 18.5, 16.0, 16.9 | 11.5, 10.5, 10.7 | A third: **missed**, at 64% |
| A coordinator, which only reads the log | 0.6, 0.4, 0.6 | 0.2, 0.2, 0.2 | |
| Updates a second | 46, 36, 42 | 53, 52, 54 | |
| A device's wait, s: median | 1.0, 1.2, 0.8 | 0.2, 0.4, 0.2 | |

By thread, about two thirds of what is left to an aggregator is the device's connection. A third of the old cost cannot be reached while each update has its own handshake through gRPC.

**The store would have jammed at 100,000 devices.** With so many enrolled, 200,000 blobs standing, and 600 pages offered at 60 a second, in one run each:

| | Before | After |
| --- | --- | --- |
| Cores that the store uses while nobody calls | 2.7 of 3 | 0.27 |
| ... and the aggregator | 0.16 | 0.03 |
| Pages a second | 6 | 57 |
| A device's wait, s: median, 99th percentile | 10.3, 18.8 | 0.3, 1.1 |
| The largest node, MB | 789 | 341 |
| A page, ms: the aggregator, the store | Too jammed to tell | 7.4, 2.5 |

That gain is the third and fourth changes', and the first table's is nearly all the first's. The second was not measured by itself. The new run was too short to include a sweep of lists.

The fifth, by itself: the ms of arithmetic to check, unpack and stack one update of one layer. Each is the best of three, in one process.

| | Small model, rank 4 (20 KB) | 135M, rank 32 (0.66 MB) | 1B, rank 4 (0.35 MB) | 1B, rank 32 (2.8 MB) |
| --- | --- | --- | --- | --- |
| Before | 1.5 | 16.2 | 8.3 | 78 |
| After | 1.3 | 8.6 | 4.8 | 34 |
| ... of which on the owner's one thread | 0.8 | 6.9 | 3.4 | 28 |

**Under a backlog** (`benchmarks.control_plane.jam`, on 5% of a core, one minute each) an aggregator acknowledged 2.06 updates a second with 7,000 devices waiting, and 2.43 when calm.
That is 85%, as [before](standing-backlog.md), where the aim was 90%. Its memory was not measured.

## What a fleet needs

| For one update or page | Aggregators | ... on the cluster's owner | The store's three nodes |
| --- | --- | --- | --- |
| Measured, at 20 KB | 11 ms | 1 ms | 6 ms |
| Projected, for each further MB | 20 ms | 11 ms | 14 ms |

An aggregator is about one core, so at half load it takes 45 small updates or pages a second. The night of 100,000 devices ended 250 legs a second, which needs six, and as many again if each device stores a page in the same minutes.

## Not done

- A folder or a bucket is still read through for each listing, though lists are left out of the reply. Neither was measured with many blobs.
- A node with an empty disk fetches two blobs at a time, and its peers list all that it lacks every two seconds meanwhile.
- A sweep of lists holds its aggregator's loop for about a second at 100,000 devices, by estimate.
- An update of over 1 MB goes alone, and gains only the cheaper stacking.

## Wrong guesses

- **That a wait for company is always cheap.** One device that sends in turn, as with a long list, waited a quarter of a second for each. Now a wait that nobody joins turns waiting off for two seconds.
- **That standing blobs could be laid down under running nodes.** They found them at different times, and spent 1.8 cores fetching from one another. The benchmark now pauses them.
