# No step is one device's

## The problem

Through the real commands, a small device that finished first had 252 examples saved, and its adapter got 0 of 64 of its labels right. A thief that came last could undo a night.
Release 0.1.0 met both by guessing from a lone gradient whether it was new knowledge or an attack: *cautious steps* and *tails*, with 16 constants and eight known issues.
On the tests' made-up labels that taught a latecomer everything. On banking77 it taught 12% in simulation, and 0 or 1 of 80 with real servers.

## The options

In simulation, on 40 devices of 120 banking77 examples with skewed intents, in % right:

| | 0.1.0 | Only deleted | Paced, joins half way | Paced, joins at 85% | Rehearsal |
| --- | --- | --- | --- | --- | --- |
| A latecomer of 120: its own labels | 12 | 3 | 58 | 34 | 32 |
| A small device, then a larger: the small one's | 0 | 0 | 84 | | 90 |
| The fleet's labels after one late thief | 83 | 82 | 81 | 83 | 84 |
| After four | 83 | 0 | 69 | 71 | 58 |

That advised pacing with a quorum, and refusing whoever comes after 85%. **Both were built, and rehearsal does most of the work**, for reasons that the simulation could not show:

- A pilot's fleet finishes in minutes, and its round stays open for hours. So nearly every latecomer comes after 100%, and would be refused.
- Next night the fleet may have no new examples, and then there is no company either.
- Pacing cannot be exact. Passes are whole examples, legs turn over, and devices crash. Someone is always last, and under a strict quorum its last passes would be refused.

Pacing with refusal alone was not run with servers. It is what remains when finished devices have left, and `tests/device/test_company.py` has that case.

## What was built

- **The quorum is kept where steps are made.** A step stays open until it has its devices. Checking first that enough legs exist would not do, since a leg that is closing or silent looks like one that is about to send.
  An open step no longer holds the lock that versions need: a closing leg waits for a version, and the step waits for that device's next leg.
- **Half of the members, at most three.** With three of three, any one fault would stall the rest. So one and two need no special case.
- **Rehearsal is a leg with no update**, and counts against the allowance. Only about 64 devices stand by, so its cost does not grow with the fleet.
- **Slow lanes take turns with rehearsal.** Otherwise finished devices would spend their budget ten times as fast as the slow one trains.
- **Epochs are taken within a leg.** The ledger then needs no notion of an example that is trained and not yet acknowledged.
- **The allowance is fixed by the cluster's first leg**, and not from the last round alone: a first night has none, and often imports a month.

## With real servers

The small model, on five shared cores, one run each unless said. Times are not comparable between runs, and are left out.

Skewed banking77: 20 devices of 200 examples, 40 intents by Dirichlet(0.1), in one cluster. One more has 120, half of them of two intents of its own.

| | Its own intents, of 80 | The fleet's, of 600 | Passes: new + rehearsed |
| --- | --- | --- | --- |
| It comes after the fleet, 0.1.0 (two seeds) | 0, 1 | 420, 465 | 1,340 + 0 |
| **Now** | **47, 51** | **501, 500** | 1,320 + 785, 679 |
| Now, with three epochs | 57 | 535 | 2,400 + 974 |
| It is on time, 0.1.0 | 29 | 485 | 1,340 + 0 |
| It is on time, now | 52 | 504 | 1,320 + 403 |

So a latecomer is taught about as well as if it were on time, for half a night's passes more. On time, two devices that began five seconds late cost 30% more passes.

Three devices of 400 parcel notes, and a small one with two labels of its own: early with 300, late with 48, or on time with 48. In 0.1.0 it got 0 of 64 each way.
It now gets 64 of 64, and the fleet's labels too, in nine nights of nine on fresh seeds. The last of those ways is also owed to the census of clusters.

On 320 devices of Python lines, with links, 10% slow and 5% silent, held-out loss went from 2.757 to 2.729. Normal devices were done after 51 s, against 53. Every slow one was merged.
Rehearsal was 37 passes of 9,323.

What thieves add to the held-out loss of 100 devices (`benchmarks/robustness/thieves.py`):

| | 0.1.0 | Now |
| --- | --- | --- |
| 1%, after the fleet has finished | -0.010 | -0.029, -0.005; with a failover -0.010 |
| 1%, of the other kinds | not run again | from -0.034 to 0.009, in seven kinds |
| 10%, all night | 0.900 | 0.135 |
| 10%, after the fleet has finished | 0.061 | **0.387** |

A thief seems to help, probably because the fleet rehearses beside it. Honest nights differ by 0.01. **Ten late thieves do more harm than they did**, and that night was released: they pass for a second shift, and only six devices rehearse beside them.
The worse of the two timings fell from 0.90 to 0.39. What the quorum, the passes' sizes and rehearsal each gain alone was not measured.

## What failed

- The first build deadlocked a first night: a device's cluster was recorded only with its leg, and its leg waited for others of that cluster. The record of its wait now names the cluster.
- A finished device left once its rehearsal had stood idle. The failover test then had a device refused that was only held up. It now stays while anyone is at work.
- Passes that waited on a slow lane counted as company for every quick step meanwhile, and then for one step after they had gone. The promise check found both. Each now serves the one step that is open.
- Absent devices could at first only lower the median. A small device that called early then fixed the least allowance for its fleet, every night.
- Rehearsal at a device's usual weight would have used up a low allowance in a third of the night. What is left is now spread over it.

## Open

[Latecomers, and the roll call](latecomers.md) takes up the late thieves and the allowance.

- A first night that most of the fleet begins after the first leg has the least allowance, so large devices train at a low weight, and steps are shorter.
- The rule for the last 2% of a large cluster has been run with one late thief among 100, and otherwise only on the ledger's rules.
- A night of a few examples a device still takes steps that can make the adapter worse. The verdict holds it.

## The rules in detail

- **Pacing.** A pass grows with the root of the cluster's examples, in proportion to the device's own, so that all finish together.
- **Quorum.** A step needs passes from `coordinator.quorum` devices (3), or half of the cluster's if that is fewer. Neighbouring steps of two lanes count each other's.
  After about 10 s without them its passes are dropped, and its legs end.
- **Rehearsal.** While fewer than 16 devices have new examples, finished ones pass over tonight's again. That trains only the replica, and acknowledges nothing.
  About 64 of a cluster stand by, drawn by lot. They take turns, or the model would overfit a few devices' examples. Each rehearses at most twice its examples (or 100), within its allowance and half of its byte cap.
  Slow devices do not, and nobody does after a rollback in mid-round.
- **Latecomers** have over half of their examples left when three quarters of the cluster have finished. Together they get about a ninth of each step, or more where few can rehearse.
  They stop when the rehearsal runs out. Steps are shorter where several come, and the more the reserve has rehearsed, or free text would overfit.

So **leave devices on until the round closes**. One that finds no company says so in its log:

| It finds | It waits | Then |
| --- | --- | --- |
| Nobody has trained yet, and others are absent | 2% of the window: 5 minutes as shipped | Those present train, as a first shift |
| Others have trained, and more may come | The same | It is refused with `no_company` |
| All others have finished, and too few can rehearse | 30 s | It is refused with `too_late` |
| The others are at work in another cluster | Until they finish, or wait too | They rehearse for it |

Nobody waits for a device that missed the last round. The last 2% of a cluster are no company for one another.
A refused device first trains its other tasks, and keeps the rest. If it finds no company in its next round either, it trains alone, and so on until it finds some.
