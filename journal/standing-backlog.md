# A standing backlog

**The problem.** An aggregator that fell behind never caught up: the devices that waited took the time in which it would have served them ([bug 810](bugs/810-a-backlog-of-updates-jammed-an-aggregator.md)).
The aim was 80% of the calm rate with 7,000 devices waiting.

## What is built

- **The door lets in only what intake would serve.** Intake has no room while any update waits for a slot. At most four hellos are unanswered at once. The rest wait in the lobby, before their handshake.
- **A door whose loop is late leaves most callers to the kernel.** It then has four handshakes under way, accepts two callers at each look, and shortens the kernel's queue to 16, so that those which it does accept are fresh. It serves each address's newest first, and skips any that has hung up. So its cost does not grow with the backlog. Only aggregators do this. They also do so when [most handshakes lead to no call](bugs/1641-an-aggregator-began-more-handshakes-than-it-could-finish.md).
- **An owner forgets a leg that has ended.** A split server says which of a step's legs have no slot. One that has had a pass is then named no more, though its update is unanswered. Questions about a device are looked up by its name, and one that is repeated is answered once.
- **Coordinators give no leg while devices queue at every aggregator.** A heartbeat has the number in the lobby, if it is the aggregator's own work or lateness that keeps them there. Silent devices are in no lobby, and sockets that are hoarded at an idle aggregator do not count, so neither stops the fleet. Rehearsals go on, since they have no update.

## Measurements

`python -m benchmarks.control_plane.jam`, with one aggregator on 5% of a core. It owns the cluster, and the devices are light ones. Each figure is one run, in updates acknowledged a second over its first minute.

| | 700 wait | 7,000 wait |
| --- | --- | --- |
| Calm: eight call at a time | 3.05 | |
| The owner's changes, and as many places as intake has | 0 | 0 |
| Also four unanswered hellos, and the kernel's short queue | 0.08 | 0.29 |
| Also four handshakes when late, whether or not any wait in the lobby | 2.51 | 2.16 |

Those accepted four callers at each look. With two, as built, and on a busier machine, 7,000 devices got 2.23 a second over four minutes.
That is 86% of the calm rate just before, 2.58, and 73% of the one above. Working off all 7,000 would take 50 minutes, and was not run.

With 700 emulated devices that also train, and four accepted at each look, the rate was about 2.1 a second at first, and 1.4 to 1.7 with 300 to 500 waiting (two runs).

These figures are from before [the harness kept the aggregator to one core](bugs/990-a-starved-aggregator-can-still-jam.md).

## Wrong guesses

- *Refusals are what costs.* With no refusal at all the rate was still 0. Some 30 handshakes shared the time, each took over 3 s, and the door then took its place for an idler's. Work that is begun must be little enough to finish.
- *A caller in the lobby costs nothing.* Accepting and reading 400 a second, most of them long gone, took nearly all of that 5%. Only the kernel refuses for free.
- *Count unanswered legs in the ledger*, as [an earlier patch](../benchmarks/results/hundred-thousand/backpressure.patch) did. That cannot tell a device that waits from one that is switched off. Its other half, hiding owners from devices, was left out too: a device that reaches only owners must still hand in.

## Not done

A device that waits at an aggregator asks a coordinator whether it is lost, up to twice in each try. A large backlog thus loads the coordinators. That was not measured.
