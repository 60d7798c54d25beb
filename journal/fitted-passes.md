# Passes that fit a deadline

Figures are from four cores of a very busy machine, one run each, unless said. "Before" is release 0.3.0 (31694c16).

## The problem

[With one lane](one-trip-or-two.md), a step waits for every gradient, and an engine holds each pass's graph until then.
At 1B a slow scanner's pass of 16 examples needed 18 s to turn around, by its bytes, and a usual scanner's 1.8 s. So passes must be as large as their link allows, and no larger.

## What was built

- The split server times each turnaround, and its reply says so. A device cannot: it does not see the prediction on its way down.
- The device takes its quickest turnaround for the link's fixed delay, and the rest of its last eight to grow with the answers. It cuts its next pass to 0.3 s.
  If even its quickest missed that, it is slow, and cuts to 1.3 s (`78b9468d`).
- Where an engine's product takes over 0.3 s, that is the deadline. Smaller passes would gain nothing there.
- It tells the coordinator what fits, and pacing and the length of legs go by that, as they do by [its memory](pacing-by-real-passes.md).
- A slow device's pass was twelve usual ones. It is now up to three, and only while it is behind. Slow devices hold back no new work, but rehearsal is paced to last for them.

## How a device finds its size

| Option | Verdict |
| --- | --- |
| Scale the last pass by the deadline over its turnaround | Rejected on paper. A device with a round trip of 1 s gets 1.3 examples, sends one, and stays there for good, though 16 would cost it 1.03 s |
| Double and halve | Rejected on paper. A link that has time for one example sends two in every other pass |
| Time a ping for the fixed delay | Not built. It needs a new call, and the quickest turnaround says nearly the same |
| **The quickest as the fixed delay, and the mean of eight for the rest** | Built. In `tests/device/test_fitting.py`, with a spread of 0.2, mean turnarounds are 85 to 105% of the deadline. A link that has time for one example tries two in under a quarter of its passes |
| Begin with one example | Built first. On a narrow model it only wasted a pass, and a device that was merely short of a core cut its passes for nothing. No pass is now cut below 20,000 numbers of gradient: 156 answer tokens on the small model, 35 on SmolLM2-135M, 10 at 1B |

## What it gains

`benchmarks.speed.replayed_night --window 150`: 1B sizes, a stand-in for half an H200, and 600 replaying devices with links, of which 75 are slow. All audits held.

| | Useful time | Rows recomputed | Tokens a step | Tokens a pass | Passes that were late | Slow devices' examples |
| --- | --- | --- | --- | --- | --- | --- |
| Before, three tasks | 70.1% | 77% | 115,000 | 1,280 | 9% | 16 |
| Before, one task | 55.5% | 73% | 191,000 | 1,280 | 7% | 16 |
| Fitted passes and one lane, with the old prediction (`64c55880`) | 74.3% | 30% | 102,000 | 490 | 4% | 244 |
| ... and the short prediction, and engines that pull (`9cba6acb`) | **93.2%** | 1% | 110,000 | 620 | 0.8% | 606 |
| The same, with no pass cut | 88.9% | 7% | 213,000 | 1,280 | 2% | 128 |

So fitting by itself gains four points, halves the steps, and lets slow devices train five times as much: without it, three in four of their passes were late.
The third row's run was repeated beside other work on its cores, and gave 63%.

The benchmark of `fa7c72aa` ran on release 0.3.0 with [a few lines changed](../benchmarks/results/fitted-passes/replaying-on-0.3.0.diff). The earlier study had 70% measured, and 56% simulated for one task.

## What went wrong

- **A first leg outlasted the others' night.** It is planned before the device has timed a pass, so with passes of two it took four times as long, and pacing heard of that too late.
  In a simulated night of eight devices, that one was refused with 203 of 640 examples unsaved, and a slow one with 425. This is [2012](bugs/2012-weak-and-large-devices-were-refused-as-too-late.md) again, by another road.
  A ticket now has a number of passes, a quarter over the plan (`f82da3ed`), and both save everything.
- **Growing passes were late.** Under the old owner 430 of 2,900 passes were. It waited 3.75 usual turnarounds, and probably learnt the usual from the small first passes. The owner now waits at least 0.84 s for a quick pass, and 2 s for a slow one.
- **A slow device's first pass was late at every server that did not know it**, so in nearly every leg. Its ticket now says that it is slow (`9cba6acb`). That leaves its first leg ever.
- **Three usual passes from the start put a slow device ahead.** One that did make every step finished at a third of the night, and the later steps untaught its labels.
- **A slow device's night is longer in a short round.** With 60 devices on the small model, the quick ones finished by 40 s and the slow ones at 64 to 98 s, where they had at 48 to 70 s with passes of 21 examples.
  The held-out loss was 0.824 against 0.827. About 25 s of that goes on a first leg of one pass, which ends when the device proves slow. The ledger remembers that for later nights.

**Every link still gets the light plan at 1B** (2017). A device's fit tells its link's rate only roughly, and says nothing of its byte cap, so the plan does not go by it.

## The tail

[At 40,000 devices](where-the-time-goes.md) the last were those with the most examples, since all passes were full and each leg got as many. Now a ticket has a *haste*: the passes that its device has left, over the mean device's, between an eighth and eight.
Where passes queue for a step, a leg's wait counts so many times. A false claim gains at most a pass in every step, and no pull: the allowance bounds that as before.

`benchmarks.speed.tail` **simulates** one of Kestrel's clusters, with the real quota, legs and haste. Its engines need 11,642 s.

| Seconds until so many devices have finished | 10% | 50% | 99% | All |
| --- | --- | --- | --- | --- |
| 7,000 open legs, in the order of waiting | 10,819 | 11,081 | 11,948 | 14,787 |
| ... with haste | 11,394 | 11,477 | 11,640 | **13,292** |
| Every device in a leg, in the order of waiting | 4,827 | 8,676 | 11,972 | 14,820 |
| ... with haste | 11,401 | 11,532 | 11,680 | **14,198** |

Another seed gave 14,582 and 13,193 s. What is left is the few largest devices, at one pass in every step.

**Real servers showed no gain at the sizes that four cores hold.** Replayers on the small model, with `recipe.batch = 4` and uneven data:

| Seconds until so many have finished | 50% | 90% | All |
| --- | --- | --- | --- |
| 400 devices of 250 examples, without haste; with | 88; 107 | 122; 135 | 182; 189 |
| 800 of 125, without; with | 141; 123 | 152; 131 | 177; 153 |

The machine stalled in the third of those runs, with 210 late passes, so its 24 s are no gain of haste. At these sizes small devices already take smaller passes, a leg waits only two or three steps, and the largest device needs more passes than the night has steps.

We had first meant to give each leg a share of a step, in examples, over as many passes as that takes. That would help the largest devices too, but holds every step open for them. It was not built.

## Has the control plane become dearer?

One loaded pair of nights had suggested 45 to 65% more CPU than in release 0.3.0. It has not.

| CPU seconds, 60 devices on the small model | The night, s | Devices | Store | Coordinators | Aggregators | Split servers |
| --- | --- | --- | --- | --- | --- | --- |
| None slow: before | 33 | 34.8 | 10.5 | 5.9 | 8.5 | 40.0 |
| ... `fa7c72aa` | 35 | 36.0 | 11.8 | 6.1 | 9.3 | 41.7 |
| Seven slow: before | 70 | 40.6 | 17.4 | 11.9 | 14.4 | 59.0 |
| ... `fa7c72aa` | 96 | 47.2 | 23.1 | 17.2 | 18.1 | 66.7 |

The last pair has such a rise, of 33% for the store and 45% for coordinators, and its night is 36% longer. For each second of the night, the store takes 0.25 and 0.24 of a core, and coordinators 0.17 and 0.18.
In a night this small, their cost goes by its length and not by its work. So compare CPU only between nights that are as long. No profile was taken.
