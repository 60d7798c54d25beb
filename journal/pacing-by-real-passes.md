# Pacing by real passes, and refusals that are not final

Nights here ran on four cores of a very busy machine, with the small model and one run each, unless said. "Before" is release 0.3.0. The change is commit `197a7261`, and its parts were not timed apart: each has a fleet of its own below, in which the others have little to do.

## The problem

Three kinds of honest device came off badly under the shipped settings, with no fault anywhere.

- One with little memory, or ten times the examples, was refused as `too_late` minutes into a four-hour window ([2012 and 2013](bugs/2012-weak-and-large-devices-were-refused-as-too-late.md)).
- Late ones were refused one after another, though together they made a quorum ([2019](bugs/2019-a-refusal-for-want-of-company-was-final.md), [412](bugs/412-latecomers-use-up-the-reserve.md), [1123](bugs/1123-the-last-devices-find-no-company-under-epsilon.md)).
- A slow one had its examples saved, and its own labels not learnt ([1304](bugs/1304-a-slow-devices-own-labels-are-not-learnt.md)).

## Pacing

A leg has at most one pass in a step. So a device that needs 400 passes needs 400 steps with company in them. Pacing gave its cluster 98, and rehearsal lasts for about twice as many again.

Each leg's record now has `largest_pass`: what the device's memory and its examples' length allow. A night has at least as many steps as the neediest device at work needs passes.
Nothing else knows where that number comes from, so a pass that is fitted to a deadline can take its place.

| | Before | Now |
| --- | --- | --- |
| Twelve devices of 800, three with passes of 2: examples unsaved | 606 | 0 |
| Examples rehearsed | 13,912 | 688 |
| Seconds from the opening to the verdict | 107 | 100 |
| Sixteen devices of 1,000 and one of 10,000: examples unsaved | 2,757 | 0 |
| Seconds | 160 | 122 |

The others' passes are a quarter of the size, and the night is no longer: it had those steps already, filled with rehearsal. Whether 2012 shows depends on the memory that the runtime takes. With passes of 4, the rehearsal had just sufficed.

These were weighed, and not built:

- **More rehearsal.** It overfits free text ([latecomers](latecomers.md#a-thief-that-goes-on)), and is work for nothing.
- **The size in the backlog's report.** That is known a leg sooner, but a first leg is only 16 passes, and a size that is measured would change with each leg.
- **The old bound, of four times the mean examples.** A claim of little memory gets round any bound on examples. The bound is now on passes: no more than the mean device has examples.
  That is weaker in a small cluster. One false claim made twelve devices of 1,000 take passes of 4, and can now make them take passes of 1, as an honest weak device does. In a cluster of 256 the least is 4, and at 1,000 there is next to no effect.
- **No regard for the window.** Passes of one example on a large model could make a whole cluster miss it for one device's sake. So new work stops waiting when the cluster is a tenth of its window behind a pace that would finish in half. That rule has only its unit tests. Rehearsal keeps the small passes, so it lasts.

### Usual nights

Old and new ran in turn. The first fleet has 60 devices with three tasks, links, seven slow devices and a silent one. The second has 24 with 216 to 2,260 lines of Python each.

| | Before | Now |
| --- | --- | --- |
| 60 devices: seconds, in three runs | 80, 78, 82 | 87, 79, 81 |
| The largest cluster's median device finishes, s | 40, 34, 41 | 54, 35, 42 |
| Mean held-out loss of the three tasks | 0.776, 0.776, 0.772 | 0.770, 0.773, 0.766 |
| 24 devices: seconds | 85 | 85 |
| Held-out loss | 2.881 | 2.872 |

The first new run was a quarter slower from its first seconds, before any leg, with as many passes as the old (3,498 against 3,422). Other work shared its cores then. It is given as it came.

## Refusals that are not final

A refusal does two things: it lets the round close, and it ended the device's night. Only the first is needed.

| Option | Verdict |
| --- | --- |
| Never refuse, and let the device wait | Not built. It would count as at work, so finished devices would stand by, and be summoned to steps that never come, for hours |
| Let the refused device simply check in again | Not built. Each call would clear its refusal, and the round could close only between two calls |
| **It asks again, and stays refused until those present make a quorum** | Built. The close, the transcript and `status` are as they were. A cluster has under a quorum of such callers, each costing a record in 10 to 20 s |

Latecomers that made a quorum were also refused when the rehearsal was used up, or when they were under 2% of their cluster. They now wait 30 s for rehearsers, and then any quorum will do.
That had to be a recorded fact, `lacks_rehearsers`. If each waited its own 30 s before each leg, the first one's step would be dropped for want of the others, again and again. Those that finish first rehearse for the rest, though they are not in the reserve.

**This gives up a defence.** [Thieves that outlasted the reserve](latecomers.md#late-thieves) were the reason for the refusal. Three of them can again have steps to themselves, within the last third's allowance, as they always could once the fleet had left. No server can tell them from three honest latecomers.
Four `lurking` thieves of 40, on skewed banking77, where a night without them gave 75.5% in earlier runs:

| | Steps of thieves alone | Each one's pull | The fleet's intents, % right | Verdict |
| --- | --- | --- | --- | --- |
| Before; they give up after 40 s | 12 | 115 | 64.5 | Released |
| Now; they go on for up to 100 s | 228 | 133 | 73.8 | Released |

One run each shows no harm, and proves no gain. To outlast the reserve, a thief must spread its allowance over many examples, so its lone steps are short. Free text, which was the more fragile, was not run.

## Slow devices

A cluster of under eight now steps at its slowest device's speed. The count is of devices that have stepped in the replica, and not of those in a leg at the moment.
That would flicker at the end of a large cluster's night, and slow devices would then change lanes and plans with each leg.

Larger clusters keep their lanes, and **their slow devices' own labels are not learnt either** ([2170](bugs/2170-slow-devices-own-labels-are-learnt-poorly.md)). In `benchmarks/robustness/latecomers.py`, a tenth of the devices have two intents of their own, in half of their examples. Every link has a round trip of 100 ms. All examples were saved, and every night was released.

| % of test questions right | Their own intents: quick | Ten times slower | The fleet's intents: quick | Ten times slower |
| --- | --- | --- | --- | --- |
| 40 devices of 100 examples | 87.5 | 13.8 | 79.5 | 77.0 |
| 300 devices of 40 | 87.5 | 7.5 | 87.5 | 85.2 |

## The step's protocol

Its seeded test now has devices that answer late, fall silent in mid-step or between passes, answer just in time, or keep their pass back, while orders are lost, doubled and late. In clusters of 4 and 12, every version had exactly the passes that it named.
Beside one such device, eleven others kept 94 to 98% of their passes, and 67% if it kept its pass back. That simulation spreads twelve devices over twelve servers, and a window closes early only where a server has eight.
