# The store's client: reading by number, and when to send again

All figures are measured, in single runs of a few seconds, with three nodes and the client on four shared cores and one
disk of a busy machine, over TLS with every write synced. Take differences under a third as noise.

| `benchmarks/store/speed.py` | Rate | Median / 99th percentile to a follower | CPU, client / all nodes |
| --- | --- | --- | --- |
| append, 1 in flight | 333/s | 2.8 / 5.8 ms | 0.7 / 3.4 ms each |
| append, 64 in flight | 7,079/s | 8.0 / 23 ms | 0.09 / 0.22 ms each |
| append beside 40 MB/s of blobs | 167/s | 4.9 / 17 ms | |
| replay | 22,000 to 35,000/s | | 0.03 / 0.02 ms each |
| put, 0.4 to 100 MB | 73 to 78 MB/s | | 4 / 31 ms a MB |
| get, one at a time | 71 to 108 MB/s | | 6 to 9 / 6 to 11 ms a MB |

One replay of 400,000 entries made only 3,300 a second, on cores shared with four crash tests. I did not find out why.
After deleting 400 MB of blobs a node's folder was back at 30 MB at once. A first boot takes 2.7 s.

## Following without a consumer

A JetStream consumer is state on one server, made through a third Raft group, and it reads one replica. A follower needs
none of that. Committed entries never change, so it takes the leader's echo of each new entry, and reads anything that it
has missed by number, from any replica. One rule, "only the next number is accepted", covers a dropped echo, a failover, a
slow reader and a damaged replica. I did not build the consumer to compare.

NATS hands a direct read to a random replica, a paused one included. Keeping those subjects off the routes makes each node
answer for itself, so the client chooses, and a blob crosses the network once. The bus is kept off the routes too: a
message goes to two nodes, and subscribers listen to all three. Its longest silence when a node failed was 0.7 s.

## When to send again: a timer, or an election

A write that a dying leader took with it gets no answer, and neither does one that waits in a long queue. The first design
(up to commit 52908c5) resent after 3 to 5 s. Then 300 clients each put 2 MB in the same instant, as split servers will at a
cycle's deadline:

| | Sent for 600 MB | Rate | Failed | Largest node | Puts paused by a failed leader |
| --- | --- | --- | --- | --- | --- |
| resend on a timer | 3,600 MB | 17 MB/s | some, after 30 s | 3.2 GB | 5.5 to 10.3 s |
| resend on an election | 810 to 860 MB | 67 to 91 MB/s | none | 1.0 to 1.1 GB | 4.3 to 7.9 s |

The timer fed the queue that it was waiting for. Now a client listens for the announcement of a new leader and resends at
once, straight to that node. The timer stays as a last resort and grows with the size of the write, and "too many
requests" is met with a growing, random pause. Appends paused for 4.2 to 7.8 s over all runs, which is NATS's own election.

The leader still holds whatever all clients have in flight, so a client keeps at most four chunks in flight for each group.
The same 300 clients read one 2 MB blob at 86 to 148 MB/s. Each took 0.5 MB of memory, and together, idle, a fifth of a
core on the nodes.

## A slow store looked like a dead one

On starved cores, acknowledgements once took 170 s while the clients' calls timed out again and again ([faults](faults.md)). I first
tried to reproduce that with busy loops on the one core that the three nodes and the client shared, and the leader killed. The
store only slowed: the longest pause was 7 s beside 20 loops, 14 s beside 100 and 33 s beside 200.

The cliff was in the client. It waited 1 s for an entry and 3 s for a chunk, and then asked again under a new name. If *every* answer
takes longer, none is ever heard. With 1.2 s added to the round trip, an append failed after its 30 s against three sound nodes.

Doubling the wait at each try would also slow every failover, since a dead node is silent too. So a link learns from the answers
that came too late: it waits twice as long as answers have lately taken. A silent node teaches it nothing. At first that memory faded
only with further answers, and a review showed a quiet client waiting 16 s, not 1, on a node that had once been slow. It now halves
every 5 s. A killed leader paused appends for 4.2 to 8.2 s with the first version, and 4.2 to 7.8 s without it, in seven runs each.
`test_a_store_that_always_answers_after_the_clients_timeout_is_slow_and_not_down` fails without this. It explains the 170 s,
but I have not shown that it was the only cause.

## A deposed leader answers

Cut off from its peers, a leader went on saying that it led after the others had replaced it, and a test believed it. So
finding the leader, the last sequence and the list of keys now each begin with an empty write, which it cannot commit.

## Tried for the nodes' CPU, and left alone

Writing a megabyte costs the three nodes 30 to 48 ms, far more than the client.

| Setting | Nodes' CPU a MB at 30 MB/s | At full speed | Largest node |
| --- | --- | --- | --- |
| as shipped | 48 ms | 40 ms | 215 MB |
| chunks of 256 KB | 45 | 33 | 203 |
| `GOGC=400` | 35 | 40 | 420 |
| `GOGC=off GOMEMLIMIT=256MiB` | 38 | 34 | 275 |
| `GOMAXPROCS=1` | 32 | 26 | 168 |

Only the last is clearly better, and it would cap a node that has a machine to itself. The server inherits its node's
environment, so set it where nodes share a few cores with everything else.
