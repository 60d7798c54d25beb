# What broke at 32,000 and 40,000 devices

These nights were of the first design. Its cycles and seats have been removed: see [admission](admission.md).

A rehearsal with 4,000 devices on four machines showed none of these. Each was found with real device processes on 128 to
166 virtual machines, and each is a loop that feeds itself. The runs, the failed ones too, are in
[`benchmarks/results`](../benchmarks/results/many-machines.md).

## 1. Every handshake finished after its caller had given up

32,000 devices called three coordinators in the same second. After 50 s they had trained 4,720 examples, and on one
machine 13 of 277 devices had had an answer. A coordinator was at a full core and had answered 507 calls in all.

It took up to 16,384 connections. gRPC grew to over a hundred threads to shake all those hands, the queue in front of Python was
first in, first out, and a device waits 8 s. So the server did all the work of each call, late, and then the device called
again. I had assumed that "tell the rest when to call again" was enough, but a server must first get as far as saying so.

| | Examples trained after 50 s |
| --- | --- |
| 16,384 connections; devices retry within 10 s | 4,720 |
| **1,536 connections, the rest closed before the handshake; such a device waits a random time, doubling from 4 to 30 s** | 1,870,000 |

A device now also hangs up before a long leg, so that the few connections go to those who need them. Doing that before every
leg over 3 s cost a small fleet about 15% in handshakes, so the threshold is 8 s.

## 2. The night ended in a flood of scraps

The same run then held 54,000 examples a second for two minutes and sank to 12,000. At 311 s, 88% of the examples were trained but
only 18% of the devices were done, and on one machine 216 of 277 were waiting to hand in.

Least slack first means longest remaining first, which makes all devices finish together, each with a scrap. A scrap costs
an aggregator as much as a whole leg. And nothing told the coordinators: a leg stopped counting a second after its end,
answered or not, so they went on seating, and the waiting devices' retries took the aggregators' time. Three changes:

- A staggered leg that can finish its device's examples is given the time to.
- A leg holds its seat until its update is answered, for up to three cycles. Seating then slows to the aggregators' pace.
- A busy aggregator says "crowded", and the device backs off as it does from a coordinator.

They were made together, so I cannot say what each is worth.

## 3. A queue that nobody could see

The first full night began well, at 74,000 examples a second. But legs at once went from 11,000 to 22,000 in four minutes,
cycles from 70 s to 250 s, and the devices' machines ran out of memory. It was stopped after seven minutes.

A device measures its link as a call's time less the time that the server reports. Twenty minutes earlier, the engine had been
moved onto the event loop to save a change of thread. Requests now queued in the sockets, where the server's clock had not
started. Devices took that for a slower link, a slower link means a smaller duty, and so the coordinators seated more, which
lengthened the queue. Any `load` above 1 grows without bound.

The engine now stays on the event loop only up to four legs. The same night then held about 7,000 legs at once.

The first night had the same disease from another cause (see [cycles](cycles.md)), and I had treated only that cause. A
controller on the servers' own measured idleness would not depend on any device's estimate. It has not been built.

## 4. The store needs cores of its own

With all three cured, 128 machines still failed once. Six store nodes shared two-core machines with coordinators and were allowed
50 MB/s. Their logs showed stalled catch-ups, merges started again, and the rate fell to half. Some virtual links dropped in that run too.
With twelve store nodes on machines of their own and 45 MB/s, the same night held 51,000 examples a second until its tail.

`store_mb_s` is a number that the operator states, and nothing lowers it when the store falls behind. We blamed that, and a long tail, for a scaling
curve of 72% and 79%. [The causes](scaling.md) lay elsewhere, and a store node can share its machine with one split server.
