# A round of 100,000 devices

**The aim was missed.** The audit found no breach in a night of 100,000 real devices, but its aggregators jammed, and it merged 64% of the examples.
Each figure is one run on the small model, and the local ones are from seven cores of a shared machine. [The results](../benchmarks/results/hundred-thousand) have the raw figures.

## What grows with the fleet

`python -m benchmarks.control_plane.every_device`, on made-up records, in CPU seconds:

| | 10,000 | 30,000 | 100,000 |
| --- | --- | --- | --- |
| The count of the fleet, behind pacing and rehearsal | 0.08 | 0.19 | 0.52 |
| The roll call | 0.01 | 0.03 | 0.13 |
| Proposing centres; founding clusters | 0.48; 0.45 | 0.41; 1.7 | 0.52; 6.9 |
| Replaying a snapshot and a leg for each device | 0.41 | 1.6 | 5.5 |
| Closing the round | 0.02 | 0.12 | 0.31 |
| Encoding a snapshot; its MB | 0.02; 10 | 0.14; 31 | 0.39; 104 |

Ten times the devices cost 7 to 23 times as much, and from 30,000 on it is near proportion. Reading found nothing quadratic. The count gets a fiftieth of the time, so at 100,000 it is up to half a minute old.

`python -m benchmarks.control_plane.all_at_once` has light devices retry as real ones do. In the floods they filled their own cores, so they dialled less often than real ones would.

- **Check-ins.** A device's first calls cost a coordinator 7.4 ms, whether 2,000 came or 33,000. That is 150 a second.
- **Last updates.** Two aggregators took in and stacked 6,000 in 52 s, at 18 ms each. No larger number was measured.
- **Downloads.** A fifth of a fleet of 100,000, asking every 10 to 20 s for an unscheduled round, filled a coordinator. In 70 s, 670 had fetched the release, of about 1,500 whose turn had come.
  Idle calls are now spread to 200 a second in all, so such a fleet takes up to 17 minutes to hear of a round opened by hand. That is tested as arithmetic, and was not measured again.
- **Joining** gave up after 30 s. It now goes on for 15 minutes once a coordinator has been crowded, which is tested on a made-up clock.

## A crowd is no latecomer

Where one leg holds all of a device's examples, devices cannot finish together. Once three quarters had finished, the rest counted as [latecomers](latecomers.md), and used up the reserve of 64.

| 20 examples each, one task, 72 slots | Normal devices merged in full | Refusals for want of company |
| --- | --- | --- |
| 800 devices, before | 99.9% | 5 |
| 1,600, before | 90.2% | 155 |
| **1,600, and over 64 at work, if over 2% of the cluster, are not late** | **100%** | **0** |

The price is that so many thieves who come together are not outweighed by rehearsal. Their harm was not measured.
Not built: a reserve in proportion to the cluster, which would hold thousands of calls open; and excusing those who called early, as a thief can.

## The question for many machines

A real device process holds 20 MB in mid-night, so this machine holds a few thousand, and 100,000 need 2 TB. Light devices stand in for one moment at a time, and themselves fill four cores at 20,000.
**Does one round take 100,000 real devices from the census to the verdict, under faults, with no promise broken and 99% of normal devices merged in full?**
The smallest cluster that holds them has 75 machines of 32 GB for the devices, and 11 for the servers.
That was too few. A rehearsal on two machines ran out of memory, since a device that waits for the census holds 26 MB.

## The night

100 virtual machines of 8 cores, whose speeds differ and whose traffic costs them processor time: 90 for devices, and 10 for 8 coordinators, 8 aggregators, 32 split servers and 3 store nodes.
The source was that of "Spread a large fleet's idle calls", with `coordinator.idle_call_s` at its default. No task was declared, and 15% of scanners were slow.

```
fleettune workload W --devices 100000 --examples 40 --seed 4817 --window 1800 --silent 0.02 --join 75 --heldout 500 --shard I/90
fleettune emulate W --out run --cluster cluster.toml
```

A coordinator, a worker, an aggregator and a store node were killed, at 15, 30, 45 and 60% of the examples. A fifth fault, at 75%, was never reached.

| | Measured | Aim |
| --- | --- | --- |
| Updates acknowledged; lost or doubled | 68,608; 0. For 44,333, a probe was too coarse to check the arithmetic | met |
| Examples merged, with those carried into the next round | 2.4 million, or 64% | 90%: **missed** |
| Normal devices in full; slow ones in part | 64%; 60% | 99%; 95%: **missed** |
| The census | Three clusters within 36 s, and 97.9% of devices in their task's | |
| The verdict, which released all three | About 4 minutes after the close, and 2 s after the last version | 2 minutes: **missed** |
| An acknowledgement: median, 99th percentile | 33 s, 27 minutes | |
| The largest coordinator, aggregator and store process | 2.1, 0.9 and 2.7 GB | |

**It trained 2.4 million examples in four minutes, and then almost nothing** ([bug 560](bugs/560-aggregators-jam.md)). Split servers ask for legs whenever they are idle, and nothing asks the aggregators.
Unanswered legs rose from 12,000 at 119 s, before an aggregator had been killed, to 29,000 at 440 s, when 37,000 updates also waited to be stacked.
A refusal costs an aggregator a handshake, and each device retries within 10 s. An owner had about a twentieth of its samples in work on updates.
Over the night, clusters were taken over 130 times, and aggregators ended unasked 29 times, for a reason that was not read. [It has since been reproduced](bugs/2390-aggregators-ended-unasked.md).

The first design had [the same disease, and its cure](large-fleets.md#2-the-night-ended-in-a-flood-of-scraps), which went with the seats.
The wrong guess was that 6,000 hand-ins at once stood for a night's worst. Kestrel's four hours would end some 30 legs a second (projected), against about 250 here.
