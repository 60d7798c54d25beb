# A census before the first clusters, and loss once there are adapters

[The third design](founding.md) founded a cluster from whoever called first, and then corrected it. Bugs [141](bugs/141-early-callers-trained-in-another-tasks-cluster.md),
[211](bugs/211-a-centre-between-tasks-kept-a-cluster.md) and [222](bugs/222-a-pair-of-depots-founded-no-cluster.md) all came from that order. Devices counted their own waits, in silence.
One with under 16 examples trained nothing, and one with 48 examples and two labels of its own founded a cluster whose release got 0 of 64 right.

The fingerprints, their noise and the statistics that cut them stay. A fingerprint without noise finds tasks a little better, and gives away 94 to 98% of short answers.
What changed is who waits for what, what it takes to found a cluster, and how a device chooses.

Figures are measured, by `benchmarks/clusters/fleets.py` unless they say otherwise: the product's decisions without servers, on the small model, with uneven devices.
*At home* is the share of devices in their task's cluster, with tasks and clusters matched one to one. "Tuning text" is WordNet, FOLDOC and the other Debian dictionaries.

## Who waits

A stray's report puts it on a roll in the ledger, and the record that ends a census says up to where it has heard. So any coordinator can tell whether a stray has had its census, and a store that
is down spends nobody's patience. That removed the device's count of waits, three timing rules, the founding that was put off once, and the separate path for a small fleet's lone device, which is now a quorum of one.

Two mistakes were caught. A stray that waited for a second device gave up as that device called, since the round then awaited nobody: it must also wait while any census is due.
And a stray that had died made every later census of the night wait 20 s.

I thought of holding the first census until it had 100 examples, which would help a tiny first caller whose fleet is still switched off. A pilot with one absent device would then wait for minutes, so it was not built.

## How many examples are enough

One depot's held-out loss with an adapter of its own, and with one shared with 480 examples of another task. Plain LoRA, one seed. Sharing moved the host's loss by -0.09 to +0.12.

| Examples | 16 | 32 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- | --- |
| Labels beside other labels | 4.26, 2.01 | 3.02, 1.34 | 1.33, 1.17 | 0.82, 0.83 | 0.61, 0.63 |
| Labels beside definitions | 7.77, 2.02 | 6.12, 1.34 | 3.46, 1.07 | 1.25, 0.90 | 0.89, 0.70 |
| Labels beside short answers | 7.12, 2.30 | 4.95, 1.37 | 2.03, 1.29 | 0.90, 0.84 | 0.68, 0.70 |
| Definitions beside labels | 5.19, 5.74 | 4.91, 5.50 | 4.74, 4.86 | 4.32, 4.53 | 4.04, 4.19 |

So a cluster needs 100, and a smaller group that gives labels trains with a labelling cluster. The device with 48 examples now gets 64 of 64, through the real commands.
I expected sharing to harm work of another kind, and it hardly does. Such work still waits for its own cluster, since unrelated tasks are promised not to be united.

## What else a founding takes

The variants are in the commit "Try bars for founding: by blur, by a lone witness, by each witness, by most". At home on night 3, in %, on tuning text, with 12 seeds:

| A group founds no cluster if | Three tasks, 10 and 40 devices | Four, two of them labelling | Short answers alone |
| --- | --- | --- | --- |
| its only witness could be of another cluster | 97, 98 | 97, 95 | 93, 91 |
| **most of its witnesses could** | 97, 100 | 96, 98 | 99, 100 |
| too few are left without those that could | 97, 100 | 96, 98 | 99, 100 |
| most could, or it and a labelling cluster are both too blurred to show labels | 97, 100 | 94, 98 | 99, 100 |

My first design was the rule about blur alone, on the new group's side. It left two labelling tasks of 10 devices at 88%, against 94% with no such rule, since a small task's centre never gets sharper.

"Could be" allows for favourite answers, and so first undid [bug 107's fix](bugs/107-tasks-were-wrongly-joined.md): labels could be short free answers. It now asks that the rarer answers repeat no more than the centre's.

## What the public text showed

banking77 was meant only to judge. It was cut in two in half of the fleets of ten, as it had been before, and some of its devices were refused.

- **The cause was an old bug.** A device took two answers for equal if their sketches were. But a token that is also in the prompt counts a fifth, and "card arrival" is often in its prompt.
  So skewed labels passed for free text. With the answers' hashes, banking77 is at home on 100% of devices.
- **A rule that lost**, in "Try doubting a labelling group whose rare labels are mostly unseen". With 77 labels, a depot may lack another's favourite by chance, and the share of its answers that occur once
  says how likely that is. Four forms of that gained 1.3 points with three tasks, and lost 5 to 13 with two labelling tasks.
- **Two labelling tasks then shared a cluster even on 300 devices** (CLINC150 and NLU++'s hotels: 75% at home, where 0.1.0 had 97%). Once each answer counts once, each could be the other.
  A witness that has the favourites of two more of its own group's centres, and of no cluster's, is no longer in doubt: 99%. With one more centre in place of two, 40 devices gained 3 points more with two labelling tasks, and lost 2 more to cuts with one.

- **A real night then cut CLINC150 in four** (6 of 14 devices together, and 3% right where pooled training had 13%). So the rule that lost came back, in a narrower form: a witness with rare labels
  is in doubt only beside a centre whose own witnesses have them too. I had judged it by the share at home, which counts a cut and a sharing alike, though a cut costs ten times as much.
  Of eight such fleets, three were cut before and none after. Two labelling tasks lost 1 to 4 points. The same night then had all 14 together, and 20% right.
- **A check of the promises under faults** found a task waiting behind another's proposed centre, which was so blurred that it could be any task's. Once that was founded, the waiting task trained in a third's cluster.
  A proposal with twice a group's blur no longer keeps it out, and a run that a new cluster leaves in doubt asks for another census. The figures below are from before this.

So banking77, CLINC150 and the hotels have each shaped a change. DialogSum and XQuAD have shaped none.

## Placing by loss

A study with plain LoRA placed 93 to 100% of runs of four examples by loss, twins included, and 61 to 93% by their sketches. It also found that loss cannot count tasks: each half of a task that is cut in two prefers its own
adapter. So loss only chooses among the candidates, and never founds or joins.

That removed the sketches that a device kept of its last 64 examples, the placing of a device by the odds of its fingerprint, and the refusal `too_few_examples`. The price is that a device with a few examples now states a choice without noise.
A cluster with no release would lose to any that has one, so sketches decide while the nearest has none.

On made-up twins with two labels, real servers placed runs of four rightly, and a device that changed twin in mid-queue. **On twins made of CLINC150 it did not help**: 59% were at home, as by sketches alone. The first night
is placed by sketches, so both adapters learnt the same mixture. With three declared tasks and four examples a device it raised 89% to 95% on the second night, for forward passes of 40% of the examples. With twins it took 6.5%.

## Results

At home on the last night, in %, as 0.1.0 → now, by sketches alone. Six seeds, or two for 300 devices. [Raw figures](../benchmarks/results/clusters/census.md).

| Fleet | 10 devices | 40 | 300 |
| --- | --- | --- | --- |
| CLINC150, summaries, questions | 88 → 92 | 97 → 100 | 92 → 100 |
| ... 30 examples each | 78 → 80 | 88 → 99 | |
| ... switched on in waves | 88 → 98 | 88 → 100 | |
| ... and hotels | 83 → 85 | 90 → 89 | 97 → 97 |
| banking77, summaries, questions | 92 → 100 | 95 → 100 | |
| CLINC150 alone | 77 → 100 | 80 → 100 | |

| Real nights: held adapters, and pooled LoRA | Labels, exact | Questions, ROUGE-L | Summaries, ROUGE-L |
| --- | --- | --- | --- |
| SmolLM2, 10 devices, 2 nights | 18.0, 18.0 | 66.6, 66.5 | 26.5, 28.0 |
| Small model, 40 devices, 3 nights, six faults | 20.0, 12.8 | 19.4, 26.7 | 22.5, 21.6 |
| Small model, 10 devices, 3 nights, banking77, an earlier commit | 8.0, 11.5 | 20.1, 25.9 | 23.5, 23.4 |

In each, every device was in its task's cluster and every example that was not held back was merged. The reference is the best of three rates on the same 100 to 400 held-out examples, which flatters it.
The small model's gap on questions is therefore in the learning, and was not looked into.

## What is left

- Fleets of ten, and two labelling tasks on under some hundreds of devices, miss the aim of 95%. A centre of a few hundred examples is too blurred. Averaging a centre over nights was not tried.
- A real night of 300 devices on four busy cores merged every example and found three clusters, but was not scored. Its devices took longer to call than the emulator's short wait, so the first census heard one device.
- A device reports only the run that it is about to train, so its second task gets a later census.
