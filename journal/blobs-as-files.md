# Blobs as files

## The problem

Blobs were chunks in a NATS stream. Each byte went through three Raft logs and then three message files.
A 71 s night on SmolLM2-135M, with 30 versions, wrote **32 GB**. And because the sweep
deleted from that stream all night, a gap in it could be a deletion or a loss. Bugs 179 and 202 came from guessing which.

A blob is immutable and named by its hash. It needs no order, and so no consensus.

## What was chosen

**Every client talks to the store's nodes, and the nodes keep the bytes**: in one shared folder, in three copies, or in a
bucket. The other way was for each server to open the folder or the bucket itself, which saves a hop (the node's 8 ms of CPU
for each MB, and the client's TLS). It was not built. A lent machine would need the bucket's keys and could not reach the folder at all, the
emulator's cables could not cut it, and there would be three clients to make patient on slow links, not one.

**The clients' port, chosen by ALPN.** It was the gate's at first. But 0.1.0's clients used only the first port, so a firewall or a relay
that was made for them carried no blobs. The node now listens there itself, and passes NATS's callers on, undecrypted. The price is that transfers share an event loop with the log's
confirmations: at full speed an append takes 50 ms, against 9 ms with a folder, where two nodes are idle.

**A small protocol of our own, not HTTP.** An uploader cannot see its own progress, since the kernel takes megabytes at
once. So the node must speak while the request's body is still arriving. With that, no call has a time limit, only a
limit on silence.

**obstore for S3.** It is given a credential provider, which leaves it no chain to search, so it never asks a metadata
service. It streams both ways.

## Three copies without consensus

A put is confirmed by two nodes. The hard parts are the answers "it is not there" and "these are all".

- *Ask any two* is wrong with one old disk: A and B confirm, B goes back, and B and C both say no. So a node is *unsure*
  from its start until it has heard both peers' lists. It needs only the lists, not the bytes, so that takes one round trip.
  An answer needs two sure nodes, or all three.
- That leaves one race: B confirms, loses its disk and hears both lists, all before A has the blob. So the client asks
  again, once two have confirmed. It costs one round trip.
- *Repair by union*, with no record of deletions, would bring back whatever a node missed the deletion of. For updates the
  sweep would mend that. But the marks of an unfinished restore or rebase are blobs too, and one that came back would stop every server.
- *A tombstone for each key* kills a blob that is put again, as a restore that is run again does. Ordering the two by a
  clock or a counter fails with an old disk. So each put has a random ID, and a tombstone names IDs. Nothing is ordered.
- Tombstones cannot be kept for ever (200,000 a night at full size), nor dropped once all three agree (an old disk may
  come later). A node keeps 250,000, and asks its peers only about the names on which their lists differ.

Blobs are kept under the store's identity. A restore then needs no emptying of a bucket, and a server that slept through
it cannot name the new store's blobs. A node repairs only stores that clients use, or an old disk would spread a dead one's.

## Figures

Four cores of a busy machine for three nodes and the client, one disk. `benchmarks.store.blob_speed`: eight puts of 5 MB at
once, beside a version of 89 MB every 3.3 s that is also read back, 50 appends a second, and a sweep.

| | Updates, MB/s | Versions, MB/s | CPU ms for each MB: client | All nodes |
| --- | --- | --- | --- | --- |
| Three copies, on disk (two runs) | 164 and 179 | 24 | 4.2 to 4.5 | 13.5 to 14.3 |
| The same in memory | 185 | 24 | 4.2 | 12.8 |
| One folder, through one node | 189 | 12 | 2.4 | 7.9 |

With every client passing through the node's first port, and on three cores, two runs took 154 and 160 MB/s beside 30. An append alone took 3.9 ms, as before.

The cores are the limit, not the disk, which takes 445 MB/s. A node spends its time on TLS, on the door's splice and on
asyncio's copies. Sending two copies and leaving the third to repair would save a third, but a paused node would then
cost each put a second. It was not tried.

| Through a slow link | 0.1.0 | Now |
| --- | --- | --- |
| A blob of 8 MiB at 10 Mbit/s | 22 s | 7 s |
| At 7 Mbit/s | Failed after 34 s | 10 s |
| At 2 Mbit/s | Not run | 34 s |
| 8 MB of the log at 2 Mbit/s | Not run. Before `link.py` counted a large message as life: failed after 120 s | 33 s |
| A step of 10 MB each way at 5 Mbit/s | Given up after 4 s | 32 s |

The step's tree had gRPC's pings, which wait behind the weights. It now sends pieces of 256 KB, and the worker beats. On
loopback a step of 20 MB each way took 106 to 109 ms before and 69 to 101 ms after, and an empty one 1.0 against 1.1 to 1.2.

## Wrong guesses

- That a folder which exists is the folder. A disk that is not mounted leaves an empty one, so it is known by a mark in it.
- That a node could learn from its clients alone which store to repair. One that restarted in a quiet spell fetched nothing.
  It now also hears that from its peers and from its gate.
- That a third copy could be retried after its put had returned. It could reach a node that had been emptied meanwhile, and revive a replaced store's blobs there.
  That is my reading of a test that failed once under load.
- That gRPC reports an upload that is cut off. It ends the stream as if it were complete.

## Not measured

Separate machines, Amazon's S3, the bucket's speed, and real power cuts under the blobs' folder.
