# A thousand split servers, and ten times the devices

Both were studied on one machine, whose load was between 60 and 290 on 32 cores. Times are processor times, and high for that reason.
The raw figures are in [`benchmarks/results/tenfold`](../benchmarks/results/tenfold/README.md).

## What grew with the number of servers

I read every loop over servers or legs, and timed them with made-up heartbeats and 20,000 legs in one cluster.

| At 1,000 servers | Was | Is |
| --- | --- | --- |
| An owner's connections after 150 steps (simulated) | 731 | 8 |
| A worker's, on average (simulated) | 48 | 7 |
| Read from the store to open a leg | the whole version | its layers below the cut: a sixth, for the small model |
| Placing a full queue. The scheduler rests 30 times as long | 26 ms | 0.6 ms |
| A version's record: 822 KB, and 20 ms for every reader | every second or so (projected) | every 4 s |
| Servers named in a coordinator's heartbeat, which every split server hears | up to 1,000 | up to 16 |
| The emulator's reports, and its blobs of logs, a second | 2,000 and 100 | 500 and 25 |
| Hearing every server's heartbeat (1,282, in a real coordinator) | 8% of a core | the same |
| An owner's bookkeeping for one step | 0.12 s | the same |

**I suspected the wrong things.** Sorting the roster takes 0.13 ms and counting vacancies 0.4 ms, so both stay. The worst was not a loop.
The tree cut the list of workers into eight equal runs, from a start that depended on the list's length. So one server that gained or
lost its last leg moved every edge, and each new edge is a handshake and a connection that is kept for minutes. I simulated three clusters
with two lanes each, in which each server's part is drawn again with a chance of 3% at each step. A steady start alone left the owner 284 connections.
Now a server has a place among all servers, and the tree is that of the places' digits in base 8. It is still four deep.

**The layers below the cut.** The options were not built, but for the last.

| Option | Against it |
| --- | --- |
| Read only the blob's first chunks | The hash is of the whole, so a damaged copy would pass. The small model's whole version is about one chunk. |
| Send them in the ticket, or down the tree | Coordinators would carry them for every leg, or workers for versions that none of their legs has. |
| A second key in the ledger's `Version` | Rollbacks, backups, imports and the audit would all have to know of it. |
| **A second blob, whose key is the whole's label** | One more write for each version. The ledger is unchanged, and a reader that misses it reads the whole. |

**Updates went to the owner first**, which saves reading them back. A thousand servers end some 400 legs a second (projected), and the owners would
spend on handshakes the loop that their steps need. Where most aggregators own nothing, those now take the updates in. I checked that with an audited
night on seven aggregators, and did not measure the gain.

**Left:** the owner's 6 microseconds a leg in each step. It adds to the step's overhead, and the window grows with that.

## 400,000 devices

Three real coordinators and a real store. Light devices called with their own certificates and whole handshakes, all due at the opening.
1,282 split servers and the aggregators were made up, with real heartbeats and records. Kestrel's pace is 83 legs a second over four hours, or 111 over three.

| In the 25 minutes that were run | |
| --- | --- |
| Devices that called and were recorded | **285,677 of 400,000**: 192 a second. All would take 35 minutes (projected) |
| Legs begun | 173,313: 117 a second, with every server's room filled |
| A coordinator's processor, and its most memory | 62% of a core, 860 MB |
| The longest gap between a coordinator's heartbeats | **3.1 s**, where 4 s is death. Usually under 2 s |
| `status`, at the end | 4.9 s, with a gap of 2.4 s |

The clients and the coordinators competed for a machine that had no idle core, so 192 a second is not the coordinators' limit. First callers went before
those who had been told to call again, so the run never reached the quiet middle of the night, and the longer waits below are tested only as arithmetic.

**A night's records** went through a real store in another run: 3.6 million, for four legs a device, in 12 minutes. That is 19 times the pace of a
four-hour night. They took 3.2 GB of each node's disk. A coordinator that started on the longest tail took 33 s and 1.3 GB.

| Each walk over all devices | 40,000 | 400,000 |
| --- | --- | --- |
| The census, which is given a fiftieth of the time | 0.04 s | 0.35 s |
| Regrouping, on the loop | 0.02 s | 0.35 s |
| Closing the round, and encoding the snapshot | 0.06 s, 0.11 s | 0.73 s, 0.74 s |
| `status`, now on a thread | 0.13 s | **2.9 s** |
| `status`, still on the loop | 0.004 s | 0.04 s |

Two things would have given out, and both are mended.

- **`status`.** Every coordinator answered on its loop, and the asker asks again after 3 s. Four seconds of silence makes a coordinator dead to its peers.
  It now copies the state's tables and walks them on a thread, and ignores a repeat of the question in hand.
- **Devices that are sent away** returned within 240 s whatever their number: 3,300 calls a second here, for 111 legs. Waits now stretch with the fleet beyond
  40,000 devices, and so does the spread of first calls at a scheduled opening. A limit on calls for each coordinator would be neater, but in a short night on
  many servers it would keep the last devices away while servers stood idle.

**What gives out first now is a call's own cost.** A first call (handshake, `Hello`, `CheckIn` and a record) took a lone coordinator 5 to 6 ms, and it answered 190 to
210 a second, in the night's first minute. With three, each of which also reads every record, it came to 10 ms in all.
Two fifths of the lone one's time is on gRPC's own threads, and no function of ours has more than a twentieth. Coordinators share nothing but the ledger, so add more.

**Not tested:** the clients dial a few at a time. Real devices that find a coordinator crowded dial again within 10 s, so it would have to close tens of thousands
of connections a second unanswered, until the flood had been heard. Nor did real aggregators take these updates.
