# A slow disk under the store's leader

**The problem.** On seven machines, one store node's disk was held to about one sync a second. It led, and nothing was
acknowledged for the 133 s that the fault lasted. A NATS leader syncs every write itself and goes on sending heartbeats between
syncs, so its peers never call an election. `fleettune status` said to run `fleettune up`, which was running.

## Reproducing it without root

`nats-server` is a static Go program, so a preloaded library cannot slow it. A cgroup's limit needs root, and `strace` stops a
process at every call. A seccomp filter needs neither: it hands only `fsync` and `fdatasync` to a thread of ours, which lets them
through one at a time ([`slow_disk.py`](../src/fleettune/lab/emulator/faults/slow_disk.py)). It slows syncs and not reads, which
come from memory here anyway. The tests, the emulator's `slow_disk` fault and the benchmark all use it.

## The options

`python -m benchmarks.store.slow_disk`: 400 appends and 48 blobs a second from six clients, and the leader's disk slow for 45 s.
The cost is the seconds in which either ran at under half its rate. One run each, on a busy machine
([raw](../benchmarks/results/store-slow-disk.jsonl)). The first two remedies were applied by the benchmark, 5 s into the fault.

| | Appends | Blobs | |
| --- | --- | --- | --- |
| NATS alone | 34 s | all 45 s | Appends trickle through in batches. In an earlier run of 40 s, no blob at all was written. |
| Ask the leader to step down | 13 s | 15 s | The request queues behind the writes that it should relieve. An earlier run took 22 s for blobs. |
| Pause the server | 10 s | 9 s | The quickest. But something must decide when to wake it, and a long pause outlasts the store's memory of resent appends. |
| **Stop the server, and start it through the gate** | 14 s | 13 s | Chosen. An earlier run took 18 s. |

Stopping needs no new mechanism and no help from the slow server. SIGTERM makes NATS hand over the lead if it can, and after
5 s it is killed. The gate then lets it start only once its peers have committed without it, which proves that the lead has moved.

| With the gate | Cost | Restarted |
| --- | --- | --- |
| The leader at 0.1 s a sync | 4 s | the leader |
| The leader's disk hangs | 6 s | the leader |
| A follower at 1 s | none | none |
| All three at 1 s | as long as it lasts | none |

In an emulated night with the fault set for 133 s, training slowed for about 18 s.

**Slow is relative.** A fixed limit would restart one leader after another on three poor disks, or under a load that they all
share. So a node compares its quickest sync of the last 4 s with its peers' slowest, and acts only at ten times. It asks for their
times with a request of its own, since a gate of the last release fails on a report with a new field.

## Wrong guesses

- I expected a slow follower to delay reads, which go to any replica, and planned to rank replicas by their delay. Reads went on
  at their full rate, because one that lags says "not found" at once.
- I expected stepping down to be instant. With 4 writers it took 5 s, and with 224 up to 17 s.

## What is left

- A slow follower falls ever further behind, so the store has no node to spare. `/health`, `status` and the alerts say so, and
  `restart` refuses to take another node down.
- A node that has restarted on a slow disk may restart again, at doubling intervals, for serving no reads. That cost no writes.
- The emulator still cannot set a store node's clock. Go reads it without a system call, so no filter sees that, and Linux's time
  namespaces leave the wall clock alone. The trial of the real commands (`tests/promises/deployment.py`) runs an altered copy of the server instead.
