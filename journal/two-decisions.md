# Two decisions in place of guests, heirs, witnesses and stand-ins

**The problem.** In 0.1.0 the ledger modelled which adapter each device used (`uses`, `served`, `withheld`, `waiting`, `left`, guests, stand-ins), and the verdict guessed why
answers had changed, from swapped prompts, a second night, and the overlap of token pairs. Bugs 108, 286 and 287 were open because each guess meets two histories that look alike. Through the real commands,
three devices of five with rotated labels were held on one night and believed on the second, and `export` fell from 64 of 64 right to 0. [Releases](../docs/releases.md) says what is built now.

**The choice.** The device knows what it has, so it decides. Only the operator knows whether answers have changed, so the operator is asked.

The same three nights now give `released`, `held`, `held`, and `export` and the devices stay at 64 of 64.

## What it costs a sound fleet

`python -m benchmarks.quality.honest_nights`, through the real commands: devices of uneven size, 30% idle each night, and every fourth night a tenth as large. Each row was run twice, with other seeds, before and after
the example queue and the quorum came. No threshold was changed on these runs. banking77 is PolyAI's, DialogSum is by Chen and others, and XQuAD is DeepMind's. The last two have their prompts cut to fit the small model.

| Task | Model | Devices | Verdicts | Held | Unmeasured | Devices' mornings 0, 1, 2, 3 and 4 releases behind |
| --- | --- | --- | --- | --- | --- | --- |
| banking77 | small | 10 | 25, 25 | 0, 0 | 3, 9 | 480, 15, 4, 1, 0 |
| banking77, 3% wrong labels | small | 16 | 20, 20 | 1, 1 | 7, 4 | 596, 37, 5, 1, 1 |
| banking77 | SmolLM2-135M | 4 | 10, 10 | 1, 0 | 3, 3 | 69, 11, 0, 0, 0 |
| made-up damage notes, 5% wrong labels | small | 6 | 25, 25 | 0, 0 | 5, 12 | 300, 0, 0, 0, 0 |
| DialogSum | small | 5 | 12, 7 | 0, 0 | 0, 0 | 120, 0, 0, 0, 0 |
| XQuAD | small | 4 | 9, 10 | 0, 0 | 0, 3 | 77, 3, 0, 0, 0 |

Of 198 nights, 3 were held (2 of the first 101, and 1 of 97). All three were quiet nights that raised the held-back loss, by 10 to 56%. One device of 90 was over three releases behind, on one morning.

**A quarter were `unmeasured`**, which loses nothing and delays a release: 22 by tonight's examples and 27 by earlier ones. Tonight's did not count so in 0.1.0, unless the rise was clear. The longest run was nine nights, on a task that was
already learnt but for its wrong labels. The tolerance counts from the release that measured best, by luck too, and while nothing is released the earlier examples never change. That rule was 0.1.0's.

## Why a quarter were unmeasured

Three ungated fleets ran 70 real nights on the small model, and each version was marked on 2,000 unseen examples. Each rule was then replayed on 30 to 60 draws of held-back examples from those.
A replayed hold does not change later versions. Harm is a rise of 1.5 in `badness` on a random tenth of the examples. Decay is 2% a night for twelve nights, so 24% ungated.

| A night is released if its rise is under | Sound nights not released, in %: banking77, with 3% wrong, made-up with 5% wrong | Harm stopped | Decay released |
| --- | --- | --- | --- |
| At most 3%, tonight and earlier, less `drift` (as it was) | 32, 27, 46 | 92% | 2% |
| The same, against the best release in place of `drift` | 32, 26, 46 | 91% | 2% |
| **As it was, but tonight's examples pooled with the earlier** | **16, 13, 43** | **93%** | **2%** |
| 1% and two errors, with no cap and no memory | 2.2, 2.5, 2.9 | 35% | 20% |
| Pooled, 1% and two errors, at most 6% | 2.5, 3.4, 5.2 | 81% | 14% |
| ... at most 10% | 0.8, 2.0, 5.2 | 61% | 20% |
| ... at most 8%, and `drift` under 3% and two errors | 2.7, 2.9, 8.4 | 73% | 8% |
| ... at most 8%, and the same against the best release | 1.6, 2.8, 7.0 | 73% | 7% |
| ... at most 8%, and `drift` under 3% and four errors | 1.5, 2.8, 4.6 | 73% | 11% |
| ... at most 8%, less `drift` | 4.8, 3.3, 23 | 78% | 6% |

The wrong guess was the best release: by itself it gains nothing, and it costs a fourth version's passes. The cause was a cap of 3% on a mean whose noise is larger in a small fleet. Many quiet nights truly are
1 to 4% worse, and a cap of 8% releases them. On average the release was as near the best version as before (0.9%), since it waits less. The price is a small fleet's eye for slight harm. Harm to a quarter of the examples was stopped every time.
The cap was chosen on these fleets. Holding on tonight's examples alone, with the spread of all, adds 0.1 to 0.2 points, and [bug 340's rule](bugs/340-a-depots-ruin-was-taken-for-noise.md) added none that showed.
With only three of the devices, 4 to 14% are still not released.

The rule with four errors is in "Release sound nights, hold ruinous ones, and ask about new tasks". It was taken out, since it let five devices' small losses add up to 7%, which weakens R1.
Only that one has run through the real commands, on CLINC150, XQuAD and DialogSum: 52 of 54 nights were released and none held. The other two measured 35% more loss.

The table's last rule was landed next, and taken out in "Keep the verdict's tolerance at 3%": any wider cap weakens R1, which is a promise, to meet an aim. What stays is the pooling, with 1% and two errors under the cap.
That is the bold row wherever the noise reaches the cap; it was not replayed again. More held-back examples in small fleets would cut the noise instead, and have not been tried.

## Evidence that adds up over nights

A small fleet's version that got 97% right stayed behind a release of 92%. To see whether more nights' evidence could release such a one, three ungated devices ran twelve real nights on the small model,
on banking77 (200 examples each a night), on 40 intents of CLINC150 (by Larson and others; 120) and on made-up damage notes (120). Each version was marked on 1,500 unseen examples.
The verdict was then replayed with the functions of `model/votes.py`, on 150 draws of held-back examples. Devices did not differ, and a replayed hold does not change later versions. None of the rules was built.

Harm is a rise of 1.5 in `badness`, from the tenth night on. It has got through if any of three nights is released, and those figures are good to about 4 points.
*Wrong labels* hit a tenth of the examples, and look like a gain on newer ones. *An old topic* is a tenth, which is forgotten and comes no more. *A new topic* is 30% of the last released night alone.

| Rule | Sound nights not released, %: banking77, CLINC150 | Wrong labels released, %: those two, and the notes | An old topic lost | A new topic lost |
| --- | --- | --- | --- | --- |
| **As it is** | 6.5, 7.1 | 23, 17, 5 | 23, 10, 5 | 23, 12, 2 |
| A clear gain, pooled over up to eight waiting nights, releases | 6.5, 7.2 | 27, 20, 9 | 23, 10, 5 | 23, 12, 2 |
| An unmeasured night's examples count as earlier ones | 6.2, 7.4 | 73, 67, 45 | 46, 51, 29 | 21, 11, 2 |
| ... only if the release does as well on them as on those | 6.4, 7.7 | 35, 25, 5 | 36, 25, 16 | 21, 8, 2 |
| Devices keep ten released nights, not three | 1.4, 1.5 | 9, 2, 0 | 6, 5, 1 | 73, 55, 32 |
| Twice as many are held back | 2.6, 3.4 | 11, 5, 0 | 13, 5, 0 | 13, 8, 0 |

No sound night of the notes was stopped. As it is, 0.2 to 0.3% of sound nights are held, and the release is 0.06 to 0.10 points of accuracy behind the best version, and over 3 points on 0.1 to 0.4% of mornings.
With two held back a night, not six, 15% of CLINC150's nights were not released, and 1.1% of mornings were so far behind.

- **Newer examples gain nothing, and let wrong labels through.** A version that has learnt them beats the release on them, as one does that has learnt something true. Only the operator can tell those apart.
- **Ten nights looked like a clear win**, until the last column was added: what was learnt last is then a tenth of the evidence. That weakens R1 for a fleet whose work changes. A second test on the last three nights was not tried.
- **Holding back more** wins every column. But it takes another 4 to 5% of the examples from training, which the replay does not charge, to gain 0.05 points.

So the rule stays, as a limit. An unclear verdict now gives the losses on the newer examples beside those on the earlier, and names `evaluate`. Its alert had said that no device measured the version.

## A cluster that spoilt work founds

Spoilt work and a new task both bring examples that fit no cluster, are learnt, and cost the old task. So only the operator can tell. Leaving that cluster `unmeasured` would also leave every honest new task
without an adapter, so it is released, and what waits for the operator is the `adapter` link. That replaced the rule about tasks with an evaluation set.

## How much noise a device allows

From 397 comparisons that devices made in five of the first runs, on 1 to 24 examples each. For a worse version, the 120 of them in which the fleet's mean gain was over 0.1 of `badness` were reversed.

| A release is worse if its rise is over 1% and | Sound releases turned down | Worse ones turned down |
| --- | --- | --- |
| nothing more | 37.5% | 92% |
| one standard error | 11.8% | 68% |
| **two** | 5.3% | 52% |
| three | 2.3% | 40% |

Two is the cluster's rule too, and was chosen before this was measured. So a device's few examples catch only half of the steps back of one night's learning. The cluster's vote is what stops those. The device's is for harm to its own work
alone, as when a release has forgotten its task. Moving the link is the other way round: the adapter in use has the benefit of the doubt.

## Size

The coordinator's `releases/` and the ledger's five files of the gate went from 1,817 lines to 1,085 as this landed, with approval and trials added. That is 60%, where the aim was half. With the device's side, and the state and the records,
it went from about 2,900 to 2,390: the decision that left the coordinator came to the device. Fourteen files of tests of the old rules became 108 cases on one harness, `tests/support/gate.py`, with a state machine.

## Numbers on demand

Promise 2 forbids handing a device a release under a lower number than it has trained on. 0.1.0 renumbered releases ahead of need, at five kinds of record, and devices fetched in rising order, so one download
that lacked room shut out the others or waited behind them (bugs 218 and 256). A new device still had nothing until its verdict.

| Option | Why not, or why |
| --- | --- |
| Renumber every release at each close | It does not help a fetch in mid-round. Not built. |
| One number for all clusters' releases | Order no longer matters, but one task's rollback changes every task's number. Not built. |
| `Reissue` when a device is about to download | Chosen. It removed the ordering and passing rules on the device, and three renumbering rules in the ledger. |

The first form let any device ask. A reissue has every cluster's head renumbered before its next leg, and a large adapter's turns last all day, so that would have gone on twice a second all night. Now only an application's
`fetch`, or a device with no adapter, asks in mid-round. Asking only after the disk and the cap have room keeps two devices that refuse each other's tasks from renumbering them in turn.

## Manual approval

Comparing each night with the last *approved* version would make a hold throw away every night that waits. So the gate runs unchanged against the last version that *passed*, and approval only moves what devices are offered.

## What was wrong at first

- **A device measured at its turn to download.** Turns can last a day, and rented split servers go with the window. It now measures after the verdict and remembers the losses. That also saves passes:
  a voter with n examples tonight and m earlier ones makes 3n + m passes, where it made about 4n + 2m and more.
- **"Answered badly" over all of a device's examples** missed a device whose labels broke last night, since half right and half wrong has a wide spread. It now looks at the latest night and the earlier ones apart.
- **An unmeasured night that the operator released in mid-round was judged again against itself**, and came out `unmeasured` while released. The state machine found it. A head with its release's weights is no longer measured.
- **Keeping a device's latest four nights** let unmeasured ones push out the released ones, after which nothing could pass. The coordinator now says what to keep.
- **The link moved on the third night even from a task with an evaluation set.** It now asks the operator about any cluster that was found late.

## The rules and figures in detail

The verdict comes when all have voted, soon after
half have, or at `coordinator.measure_s`.

"No worse" allows 1% of a short answer's probability or a long one's loss, plus twice the votes' standard error, up to 3%. That counts from the best release, so small losses do not add up.
A small fleet's noise can be larger, so about one of its sound nights in seven ends `unmeasured`, and more once its task is learnt. The next night builds on it.

In replays of real nights, 5% and 3% of sound ones were not released in two fleets that were still learning, and 23% in one whose task was learnt but for wrong labels. Few of those were held.
`python -m benchmarks.quality.honest_nights` measures this.
