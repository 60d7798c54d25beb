# Odds for each centre, in place of rules

After [the census](census.md), a task under 100 examples trained in another's cluster ([bug 361](bugs/361-a-small-task-trained-in-another.md)), and about one fleet of 40 in ten joined labels to questions.
A dozen rules each compared a distance over all 57 values with a threshold. Noise in those that say nothing drowned the few that say much, such as lengths and repeats.

Now a device gives one log-likelihood ratio for each centre. The coordinator proposes single fingerprints as well as groups, and each final centre is the mean of the devices that chose it.
The rules for nearness, overlaps, rare labels, doubt, blends, strangers and sharpening went, and no proposal outlives its census. The code is no shorter: the ratio and [the vote](voting.md) took their place.
An honest coordinator also learns more: one of 49 levels for each centre, where it learnt two bits.

The distances were fitted by logistic loss on 17 tasks (dictionaries, Kestrel's, and the five public ones of the census), and then moved as below. HWU64, SNIPS, SciTLDR and WebQuestions shaped nothing.

## What each change gained

Devices at home on night 3, in %, by `benchmarks.clusters.fleets` on the tuning text, in 16 fleets of 10 and 8 of 40. One fleet is up to four points.

| | Three tasks | Four, two labelling | banking77 alone, by Dirichlet(0.1) |
| --- | --- | --- | --- |
| The rules (12 fleets each) | 98, 96 | 86, 81 | not run |
| Odds, with distances that I guessed | 77, 68 | 65, 50 | 100, 92 |
| ... fitted, and with unlike repeats counting for more | 98, 99 | 82, 87 | 100, 92 |
| ... twins sought within one centre, and `ALIKE` 1.5 for 0.7 | 98, 97 | 84, 95 | 86, 97 |
| ... `ALIKE` 4, not kept | 93, 94 | 95, 94 | 64, not run |
| ... 1.5, and depots often have their own labels | 98, 97 | 83, 93 | 100, 100 |
| ... medians of witnesses, wider tails, and no veto by one centre | 99, 100 | 81, 83 | 100, 100 |
| ... `ALIKE` 2.5, not kept | 99, 99 | 84, 96 | 94, 96 |
| **As shipped**, with 2 | 98, 99 | 84, 91 | 100, 96 |

Two tasks with many labels, and one whose depots hardly share any, look alike: every gain on one was a loss on the other. A cut costs ten times what sharing does, so they share, and the operator declares them.

- **Trusting depots to have their own labels** joined two tasks of three and seven labels in 17 of 30 draws, where the rules joined none. A run with no rare labels now counts a missing one fully (6 of 30), and a silent cluster is taken to half agree (1 of 30, but 68 of 824 fresh draws).
- **The share at home hid small misplacings.** Of 80 fleets like the promise check's (6 to 12 devices, medians of 40 or 100 examples, two with two tasks), 18 trained over 16 examples in another task's cluster. The rules did that, or cut a task, in 15.
  In most, a centre of one tiny device could be anyone's. Dropping such centres, and narrowing the excuse for a depot's own labels, leaves **9**, of 21 to 67 examples. Making small runs wait at 7 to 1, not 55 to 1, left 8, and was not kept.
  So rows D5 and R10 still fail now and then in small fleets that declare nothing.

## Three faults in the odds and the runs

Bugs [420](bugs/420-two-labelling-tasks-shared-a-cluster.md), [421](bugs/421-a-task-in-mid-queue-was-missed.md) and [422](bugs/422-labels-joined-short-free-answers.md). Tests of one to three seeds hid them: an expected failure for one seed in three failed two in three.
Each cell counts the draws that went wrong. Small fleets have 6 to 12 devices and three of Kestrel's tasks, and fail if one of two nights misplaces over 16 examples. A kept row builds on those above.

| | Three labels after seven, and the reverse | 60 labels beside free answers | Small fleets | Cost |
| --- | --- | --- | --- | --- |
| Before | 14 of 200, 31 of 100 | 21 of 32 | 25 of 160 | |
| "Try giving a run's few labels all of a centre's weight" | 14, 31 | 8 | | A late depot with 3 of 16 labels is cut off in 51 of 60 |
| **No label in common is weighed apart** | 1, 0 | 21 | 25 | Depots with two to four of seven labels are cut in 7 of 60, not 4. One with labels twice as long waits in 92 of 100, not 57 |
| A silent cluster wholly agrees | 2 of 1,000, not 7 | | 25 | CLINC150 is cut in 6 of 32 fleets, not 4 |
| Repeats weighed in one sum with the form | 1, 0 | 1 | 18 | banking77 by Dirichlet(0.1) is 88% at home, and 26 tests fail |
| **A centre's blur gives its repeats' error** | 1, 0 | 1 | 20 | Four tasks are 82% at home, not 84 |
| **Both must be free text, and a stretch in mid-queue is sought** | | 2 | 20 | A first caller's noisy centre goes to another task in 2 of 100, not 0 |
| **Links are averaged, not added, beside a group's size** | | | 21 | That is 0 again |

My first guess for 420 was a cap on each label's share. Printing each term showed the cause in the centres with one or two favourites. Prompts cannot help: depots of one task are 0.1 to 0.4 apart in them, and so are tasks.
Seeking a stretch by one of its ends cut 5 to 17% of the queues of one task, so both must show.

**Small fleets stay misplaced.** Their centres are of 40 to 230 examples, and a run's odds for its own task's are near even. Two ways of waiting were tried in the simulation alone, from 20 of 160.
Keeping out the doubters of a group that the census found too small left 13, and would need that group in the ledger. Training only at better than even odds left 8, but 37 fleets still had examples waiting after two nights, not 7.

**`workload`'s damage and route share a cluster on SmolLM2**, in 16 of 16 draws of 300 devices, and in 3 of 3 on 0.1.0. Their lengths are the same, and their answers 0.19 apart (0.40 on the small model), where one task's depots reach 0.14.
[Three fixes cut another task, and a fourth removed the cause](like-tasks.md).

**What the two costs above come to**, in the simulation. Of 1,920 one-task queues of 2,000 examples of fresh text, 84 were cut. Their pieces went home all the same, but for 8 examples, and none waited or founded a cluster.
The depot with long labels of its own founds a second cluster on night 2 in 85 of 100 draws, and loses no example. Its labels are all new and of another length, which is also how a second task shows in bug 420, so that stays.

## A cut prefers the start of a file

A test of two files trained six examples in the wrong cluster. We first widened the test, and blamed the cut. The device knows where a file or batch begins, and had not used that.
A change that is sure now goes there, unless another place is 150 times as likely. Of 240 queues of two of Kestrel's tasks, one was cut an example off before, and none is now.
A file that begins 3 or 8 examples before the change moved no cut. Margins of 5, 10 and 20 variances did the same, so these draws are too easy to choose among them. The test now asks for the exact count.

That was not its cause, though: it then failed four times in six. When a cluster is founded in mid-round, the device places its waiting rows again, and the last two or six of a file had lost the rest as their company.
They are now read with the part that was saved tonight.

## The gap to pooled LoRA is not in the placing

XQuAD alone, on 13 devices in one cluster for three nights, with the small model: 4,843 draws from about 1,100 questions, and 105 held out.

| | ROUGE-L | Loss |
| --- | --- | --- |
| The fleet | 19.1 | 2.05 |
| ... at twice the rate; with two epochs | 21.7; 19.0 | 2.14; 2.27 |
| Pooled AdamW, 539 steps, three shuffles | 25.8, 28.7, 35.1 | 1.85 to 1.92 |
| ... 100 steps | 24.3 to 27.7 | 1.86 to 1.90 |
| ... 221 steps, with the first sixth of the adapter frozen | 25.5 to 28.3 | 1.89 to 1.96 |
| Pooled with the fleet's optimizer, 221 steps, rates 0.001, 0.002 and 0.004 | 16.9, 21.7, 29.8 | 1.97, 1.96, 2.02 |

The gap is real, though the reference moves nine points with its shuffle. Fewer steps explain little of it. The fleet's optimizer shows it with no fleet at all, and a larger rate trades loss for ROUGE-L.
One small, repeated corpus is no ground for retuning, so nothing was changed. [The fresh text's figures](../benchmarks/results/clusters/evidence.md) are within a point or better at 300 devices, and up to six under with 70 examples a device on SmolLM2.

## The rules and figures in detail

Choosing a cluster:

1. Each cluster has *centres*, which are means of fingerprints. The device weighs each: how much likelier it is to be of the run's task than of another, allowing for its noise and for favourite answers.
2. Among up to four clusters within 20 to 1 of the best, **loss decides**: eight examples go forward under each one's release, and the losses stay on the device, as `compared` events.
   A long run is placed in up to eight pieces, so a change between look-alikes is followed within the round.
3. Sketches decide if the likeliest has no release, or no split server answers for half a minute.

**Under 16 examples vote**, each by its own loss or sketch, and [the tally gets noise](../docs/clusters.md#the-guarantee). That alone misplaces 2% of devices with four examples among three clusters, and 0.03% with eight.
Under four stay in the device's last cluster, or the only one. Failing that, they wait as `too_few_examples`.

A census:

1. The leading coordinator waits until every enrolled device has called, or 2,000 have, or 20 s have passed. A first census also waits while new devices keep calling, for a tenth of the window at most.
2. It proposes up to 40 centres: the means of groups of strays' fingerprints, and the sharpest single ones.
3. Each stray sends its odds for each centre. One that is silent for 20 s is passed over.
4. Groups are joined until the odds are 55 to 1 that any two are different tasks. One record founds all the new clusters, each from the nearest one's adapter, so the order of calling does not matter.

A new cluster needs **100 examples**, from two devices and **1.5% of the fleet**. One device is enough in a fleet of ten or fewer with no declared task.
A fleet with no cluster gets one for its largest group. Clusters have 48 centres in all, and a device's word counts towards three foundings a night.

**Work that is surely of no cluster, and founds none, is not trained in another's.** The device trains its other work, and waits while the round stays open for others that might join it.
It is then refused as `fits_no_cluster`, and keeps those examples until there are enough or you declare the task. That takes a run of 16 examples with more than one answer.
New labels for a labelling cluster's own prompts are not such work.

Devices in their task's cluster on night 3, by `python -m benchmarks.clusters.fleets --data FOLDER --fresh`: the product's decisions without servers, by sketches alone, on the small model and on public text that shaped nothing.
Devices are uneven, with a median of 120 examples, and each depot takes 80% of them from two labels or topics.

| Tasks | 10 devices | 40 |
| --- | --- | --- |
| Summaries, questions and 64 labels | 100% | 100% |
| ... with a median of 30 examples | 84% | 96% |
| ... switched on in waves | 99% | 100% |
| ... of which 30% change task each night | 99% | 100% |
| ... and a second labelling task | 94% | 100% |
| 64 labels alone, dealt by Dirichlet(0.1) | 100% | 100% |

Through real servers, all of 300 devices were in their task's cluster on night 2, and their adapters were at most 0.2 points under pooled LoRA. Ten devices of 70 examples on SmolLM2 were all placed rightly,
and were 1 to 6 points under. Each is one run. [Raw figures](../benchmarks/results/clusters/evidence.md).
