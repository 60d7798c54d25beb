# The store's start gate, and what bad disks do to NATS

All figures are measured, with three nodes and the client on four shared cores and one disk of a busy machine.

## The problem

Raft assumes that a node never forgets, and a restored or replaced disk breaks that. Two nodes acknowledge 100 writes
while the third is away. Then one of the two stays down and the other returns without them.

| The returning disk | NATS alone | With the gate |
| --- | --- | --- |
| old | all 100 lost, and the store goes on | waits for the third node; none lost |
| empty, the laggard restarted too | no leader in 60 s | waits; none lost |
| empty, the laggard only cut off | all 100 lost, and the store goes on | waits; none lost |

The middle row was my first attempt at the empty disk, and I expected a loss. NATS discounts an empty node's vote, and
that held. It fails when the laggard still leads the servers' own Raft group: it teaches the empty node about the
streams, which then votes as if they were new. With that order the loss came in two of the first three runs. In the
third the blobs elected a leader and the log did not, a race inside NATS, so that test makes up to six trials to show
that the loss can happen. `tests/store/test_gate.py` keeps both losses, and all three orders with the gate.

## The design

A node starts either after an empty write has committed without it, or as one of a pair that holds the newest logs.

- **The empty write is a purge that matches nothing.** A marker message would have been an entry in the log, which every
  reader would have to skip. The purge goes through Raft and leaves no trace. A test freezes one peer's server to show
  that it does need both.
- **Invitations.** When all three wait, the first to decide changes its answer to "running", so its partner never sees
  three waiting nodes. The first therefore names its partner, by a token that is new each time a node begins to wait.
- **Every poll is made twice** and must agree, or a node that was paused between two answers could join a stale pair.
- **Two empty disks stop the store.** I first let the survivor start with one empty node, and tested for that. NATS never
  elected a leader, and the test was wrong to want it: with two disks gone, writes may be lost, and a person should say
  "go on". The gate now says what to copy.
- **The way out is a one-time word for one disk**, not the removal of a peer, which has lost writes in NATS before and
  would have to be undone later.

The cost is availability: with one node down, no other can restart unless someone vouches for it.

## Random crashes under load

One, two or three nodes are killed, half of the time with another lagging; one may return with an old or empty disk.
At the end each replica is compared with what the client was told.

**The first 100 crashes (seeds 2 to 5) had one failure: seed 3 stopped for good.** A node was back with an old disk and
NATS called it current, but only its Raft log was: it was still fetching the stream's older messages. The test then paused
the second node and emptied the leader's disk. So one node had the newest entries and could not lead, and the other had
the old ones and could not win. Nothing was wrong or lost, but nothing moved. Copying one's stream folder to the other
brought those very disks back, with a clean scrub.

I did not automate that copy. It would be replication of our own, for a moment at which all three nodes are at fault.
It is in the runbook, with a test that forces the state. The random test was meant to break one disk at a time, so it
now waits until each replica really serves the newest message. With that wait, on the same seeds: 100 crashes, 83 with an
old or empty disk, **none of 117,673 entries lost or doubled**; 8,312 blobs were put, and the 40 kept at the end of each
run were right on every replica. The longest pause was 21.5 s, which covers restarting the nodes as well as the election.

## A flipped bit

I flipped a bit in a record's length, number, subject length or body, after a crash or a clean stop, and made that node
the leader (20 runs). No read was ever wrong. After a crash NATS rebuilt the stream from its Raft log. After a clean
stop the node kept a silent hole, or lost the rest of a block of blobs. A consumer would be at that replica's mercy, which is one
reason why followers read by number from any replica. Two runs, both with a flipped length, ran out of their 50 s: in the one
that I traced, the node mended itself just then, delayed by my repeated attempts to make it lead.

I feared that a damaged leader would copy its hole to a new node. It does not: the catch-up stalls. Nothing looks for
damage or mends it, so there is a scrub, and the cure is to empty the node.

## A full disk

On a small tmpfs NATS acknowledged nothing false, but switched its storage off and stayed up, for good, also after the
space was back. The gate took it for a healthy node. The node now watches the server's output, ends it at a failed
write, waits for room and goes through the gate again. With the leader's disk full, writes paused for 7 s; with all
three full, they resumed 7 s after the space was freed.

NATS meets a lowered quota by dropping the oldest messages, so a typing error in the settings could have erased the log's
beginning. Quotas only grow.

## A wrong guess about routes

I took `no_advertise` to mean that nodes dial only the addresses that they are given. They also pass each other's route
addresses on, and in one partition test two nodes connected around the relay that was to cut them. Each node now
advertises an address that leads nowhere.
