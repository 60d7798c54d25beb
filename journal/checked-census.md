# A first census that is checked

## The problem

In a fleet of 240 on real text, 9 of one task's 35 devices trained their first night in another task's cluster ([bug 2018](bugs/2018-a-large-fleets-tasks-were-mixed.md)).
`benchmarks.clusters.discovery` reproduces it without servers: 100 to 300 uneven devices, with banking77, CLINC150, HWU64, SNIPS, NLU++ hotels, DialogSum and XQuAD, under five kinds of skew. Release 0.3.0 trained 88 to 94% of examples with their own task. With three labelling tasks and even labels, it was 62%.

The target was 98%, with the rest waiting, and with the same fingerprint and the same noise.

## Three causes

Printing each task's mean odds for each proposed centre showed them.

- **The odds take like tasks for one.** HWU64's devices gave CLINC150's centre +3.5 nats, where CLINC150's own depots gave one another +0.2. No threshold on them can serve both.
- **The median of a group hides its evidence.** Only a quarter of a task's devices have any given rare label, so most say nothing.
- **The likeliest centre is not the nearest.** Odds compare a centre with "some other task", and not with the other centres.

And one asset: devices of one task say much the same of all 40 centres. Small groups made from those rows by k-means were 99.85% pure. So the only hard question is which groups are one task.

## The fact: answers in common

A fingerprint has a 64-value hash of each answer. An answer that is not in a centre points that centre's way only by chance, whatever the model and the text. So a device can test whether a centre is made of answers that it has too (`device/training/sharing.py`).
The census now has three hearings: the old proposals, the centres of up to 32 groups, and those of the groups that come of that. It then joins groups, at first until the odds between any two were 7 to 1 against, and [now until they are even](#a-third-try) (`coordinator/clusters/checking.py`).

No new kind of message leaves a device. It sends the same fingerprint each time, and one byte of odds for each centre, as before. It sends those odds three times, not once.

## What each change gained

Examples in their task's group, in %, on 60 to 110 tuning fleets of both models. Half were cut down to 100 devices. Each row builds on the bold ones above it, at its best threshold. The set grew as I went, so half a point means little.

| | Right |
| --- | --- |
| Shared answers alone, averaged over devices and centres | 90.9 |
| ... plus the usual odds, only for centres that look like labels | 93.2 |
| ... with **the odds averaged over devices, and not their logarithms** | 95.2 |
| **The test is used for every centre.** With 150 even labels, answers hardly repeat, and passed for free text | 97.0 |
| **The answers' sketches are tested beside their hashes** | 97.8 |
| **A task is taken to have at least 60 answers** | 98.4 |
| **The odds are added over a group's centres, and not averaged** | 99.0 |
| 20 groups, not 32 | 0.2 to 1.5 less |
| Two hearings, not three | 0.2 to 0.9 less |
| Evidence from the last two hearings together | the same |
| Whitening the sketches | the same |
| Each device's upper quartile, in place of the mean odds | 0.1 to 0.5 less |
| **The surest fifth of a group count as no surer than the rest** | 0.5 to 2 more, since one stray device joins two tasks as a liar would |

The order of joining was nearly always right. The stop was not: with averaged logarithms, even labels needed +1 and Dirichlet(0.1) needed −2. Adding over centres gave one threshold for all.

Three more rules came from made-up tasks that this broke:

- **Answers that quote their prompts are not tested.** Kestrel's route questions name each depot's own places, and were cut in two.
- **A group that is certain of another's answers joins it.** A depot with a stock answer was cut off, since the others each lack it.
- **A noisy group founds nothing unless it is certainly apart.** Five devices of 36 examples were apart from everything by their noise alone.

## What lost

- **Proposing only means of several devices** ([bug 803](bugs/803-a-census-keeps-single-fingerprints.md)), in d3261dd1, "Try checking a census with centres that are means of several devices". Filling groups up to three mixed tasks (97.9%, for 98.6). Dropping groups of under three lost a whole task in 10 fleets of 110.
  Pairs did as well as single devices on real text, but lost ten labelling devices beside thirty of free text in 16 draws of 16. And one of a pair can work out the other's fingerprint.
- **A trial adapter for each group** was neither built nor measured. It needs legs that are trained and thrown away, for 32 groups, and a prototype with PEFT had not finished one fleet after seven minutes of a core. It could see rare labels that a fingerprint cannot, so it is the next thing to try for Dirichlet(0.1).
- **An exact sketch of each device's distinct answers** would part tasks by seven standard deviations, by calculation. It has no noise, so it was not tried.
- **A wider hash** would about double the evidence, by calculation. It changes every stored centre and fingerprint.

## Placing a device

With the true groups, and one centre for each task, these were the examples misplaced, in %:

| | Misplaced | Waiting |
| --- | --- | --- |
| The likeliest centre | 0 to 19, by fleet | |
| The nearest, as ties were settled | 0.24 | |
| ... among the groups' centres too | 0.44 | |
| The best fit of the distinct answers, with their hashes (`likeness.misfits`) | 0.19 | |
| ... and it waits within 4 nats of a second | 0.05 | 0.23 |
| **... within 8** | **0.03** | **0.39** |
| It waits if the nearest is not also the likeliest | 0.03 | 2.1 |

The wait lasts until both clusters have releases, since losses then decide. A task's centre weighs its devices almost equally, or it would be the mean of its largest devices' favourites.

## The result

By `benchmarks.clusters.discovery` with SmolLM2-135M's sketches, on four seeds that shaped nothing. The text is that of the tuning. Release 0.3.0 ran on two other seeds. All figures are % of examples.

| Tasks | Skew | 0.3.0: right | Right | The worst fleet | Waiting | Mixed | Cut | Fleets at 98% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seven, five of them labelling | even | 87.9 | 99.9 | 99.9 | 0.00 | 0.06 | 0 | 4 |
| | half local | 86.6 | 100.0 | 99.9 | 0.02 | 0.01 | 0 | 4 |
| | depots | 90.8 | 99.6 | 99.2 | 0.35 | 0.07 | 0.01 | 4 |
| | each its own | 88.4 | 99.9 | 99.7 | 0.08 | 0.04 | 0 | 4 |
| | Dirichlet(0.1) | 93.7 | **92.5** | 88.5 | 2.10 | 0.34 | 5.01 | **0** |
| Three labelling | even | 61.7 | 100.0 | 100.0 | 0.01 | 0.01 | 0 | 4 |
| | half local | 99.9 | 100.0 | 100.0 | 0.00 | 0.01 | 0 | 4 |
| | depots | 99.2 | 98.4 | 93.7 | 1.09 | 0.04 | 0.48 | 3 |
| | each its own | 97.9 | 99.4 | 98.3 | 0.30 | 0.07 | 0.25 | 4 |
| | Dirichlet(0.1) | 99.0 | **95.2** | 90.3 | 1.15 | 0.00 | 3.68 | **2** |
| CLINC150 alone | all five | not run | 99.3 | 92.9 | 0.08 | | 0.60 | 18 of 20 |

So 31 of 32 fleets meet the target, and **2 of 8 under Dirichlet(0.1), where this cuts more than 0.3.0 did**. It mixes less there, and a cut can be mended where a mix cannot.

**When only half of the fleet is in the first census**, and the rest come in three waves, four fleets of eight reached 98% on the small model. Two joined two tasks (86 and 91%), with 53 and 74 devices heard for seven tasks.

**On real processes**, 140 devices with the five labelling tasks founded five clusters on the small model, and the audit held. The two runs each found a fault or its cure:

- In the first, 1.6% of examples were mixed. Later, unchecked censuses had given CLINC150's cluster the centres of HWU64's depots, and five devices went there in mid-night. The simulation's devices all train at once, and had hidden it. A checked cluster now gains no centres.
- In the second, all 15,779 examples trained with their own task.

**One task was cut in half as twins**, in one of the fleets of CLINC150 alone. Twins are sought around a cluster's commonest centre, which was now the whole task, and depots with other favourites also pair them otherwise. That showed in 3 of 340 tasks. The task is now divided by form first. The rows with several tasks, and CLINC150 with even labels, were measured before that.

## What is left

- **Depots with hardly a label in common are cut apart.** Most of the fleets that miss 98% are CLINC150 dealt by Dirichlet(0.1). `status` asks about each cluster, and `retire --into` joins them.
- **Devices with under 16 examples vote**, and cannot wait for being in doubt, since that would tell of their examples without noise. They hold about 0.1% of examples, and are most of what is still mixed in a fleet whose clusters are right.
- **A task needs about ten devices in the first census.** With fewer, it may be joined to a like one.
- **Only a first census is checked.** A labelling task that turns up later, or beside declared ones, [now mostly waits](declared-answers.md).
- **Two tasks of short free answers** (XQuAD and WebQuestions) have no labels to test, and their odds take them for one.
- **The source is about 200 lines longer**, though side clusters and sharpening went. The ordinary census stays for later tasks, and for small fleets that ask for it.

## Wrong guesses

- I expected the fingerprint's noise to be the limit. For a group's centre it is the hash's 64 values.
- I expected to need the rows of odds to place devices too. One good centre and a fit of the distinct answers did better.
- I normalized the test's prior, as is proper. That joined more tasks (98.2%, for 98.8), and was taken out.

## A second try

Fifty tuning fleets had seven or three tasks: ten under Dirichlet(0.1), and forty with half of the fleet late. They trained 96.7% of examples with their own task, and 29 fleets reached 98%. Nearly every cut was of CLINC150, whose 150 labels a depot takes for 60.
These are the % of the census's own examples in their task's group:

| A task is taken to have | Right | Mixed | Cut |
| --- | --- | --- | --- |
| **At least 60 answers** | 97.4 | 0.27 | 2.3 |
| At least 100 | 98.7 | 0.46 | 0.9 |
| Twice Chao's estimate | 98.6 | 0.42 | 1.0 |
| Six more for each answer that the run has once, up to 120 | 98.7 | 0.28 | 1.0 |

A floor of 100 joined two made-up tasks of 30 labels. The last row looked free, and was in the source from 912b6176 until 33ae9785. With [the test against a cluster's groups](declared-answers.md#clusters-that-a-census-found), it took the fifty fleets to 98.3%, and 39 of them to 98%.

**Fresh seeds refuted it.** Under Dirichlet(0.1), 4 fleets of 8 reached 98%. But with seven even tasks and half of the fleet late, it joined two tasks in two fleets of four, and mixed 4.1% of their examples. The old estimate kept those tasks apart on the same fleets. A cut can be mended and a mix cannot, so the census is as it was. Placing keeps the higher estimate. That final pair has not been measured on whole fleets.

Three more ideas lost:

- **A fourth hearing, by each group's misfit to the joined tasks.** Misfits were mostly under 55 within a task and over 50 between two. A logistic fit mended as many cuts as the higher estimate, and also joined tasks.
- **The misfit in each device's odds** gave 98.4% at best, with 0.8% mixed.
- **Founding no task that is within 55 to 1 of a larger one**, so that its devices wait or fit. Cuts fell from 0.48 to 0.22%, but mixing rose from 0.25 to 0.56%.

So the target is still missed under label skew, and when half of the fleet is late. The next thing to try is a higher estimate only for runs whose counts are uneven, and then the trial adapter.

## A third try

The aim was now a fact or a question, and fewer mixed examples before fewer cut ones. So every join of 28 tuning censuses with SmolLM2-135M was printed with its odds, and later those of some twenty with the small model.

- **Wrong joins were guesses.** Eleven of the first twelve had log-odds under 4, and six had under 0. Most were of one to three devices, which then chose their own cluster anyway.
- **So were many right ones:** of the 426 that no side was certain of, 141 had under 4, and 22 had under 0.
- **The one join of two whole tasks was made against the evidence.** One side gave it +3.9 and the other −5.8, and −1.9 passed. That mixed 12.9% of the fleet's examples.

### What ships

1. **Two groups are joined only if their devices find that likelier than not.** This moves a bound, from −2 to 0. It is no fact, but it is the only bound at which no join is made against the evidence.
2. **A check that leaves a doubt waits for the roster.** If any choice between two sides of 100 examples had under 55 to 1, and devices that the round needs have not called, nothing is founded. The census is taken again once they have, or after a tenth of the window. All 28 fresh fleets left such a doubt, so on real labels this amounts to waiting for the roster.
3. **`status` asks about clusters that were kept apart in doubt**, with the `retire --into` that unites them.

These are % of examples on four seeds that shaped nothing, 9100 to 9103, with seven tasks. The old and the new rule judged the same hearings. *Half* means that half of the fleet comes after that tenth of the window, so those rows show the first change alone.
A half that comes within it gets the rows for *all*, which is the gain of the second change. That follows from the code and a test, and was not measured apart.

| Skew | Heard | Before: right | mixed | cut | Now: right | waiting | mixed | in the worst fleet | cut | Fleets at 98% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| even | all | 99.8 | 0.11 | 0 | 99.8 | 0.14 | 0.11 | 0.33 | 0 | 4 |
| | half | 99.8 | 0.12 | 0 | 99.7 | 0.16 | 0.12 | 0.45 | 0 | 4 |
| even, on the small model | half | 99.7 | 0.17 | 0 | 99.5 | 0.47 | 0.04 | 0.16 | 0 | 4 |
| depots | all | 99.1 | 0.16 | 0 | 99.2 | 0.70 | 0.13 | 0.38 | 0 | 4 |
| | half | 97.3 | 0.10 | 1.42 | 97.7 | 1.63 | **0.44** | **1.66** | 0.19 | 3 |
| Dirichlet(0.1) | all | 93.1 | 0.75 | 5.67 | **92.4** | 1.10 | 0.18 | 0.45 | **6.28** | **0** |
| | half | 92.8 | 0.57 | 4.26 | **90.4** | 3.09 | 0.17 | 0.45 | **6.35** | **0** |

Mixing fell from 0.28 to 0.17%, and the share that is right from 97.4 to 97.0%. The same number of fleets reach 98%. Neither rule joined two whole tasks on these seeds, so they do not show that the new one never does. The tuning fleet that mixed 12.9% has its join at −1.9, which is now refused.

**The target is still missed under Dirichlet(0.1).** And a depot can still be joined to a like task on odds in favour: one tuning fleet with 66 devices heard mixed 3.0% so.

### What lost

These are a few tuning fleets with half of the devices heard, as right / mixed in %.

| | even, small model | depots, small model | Dirichlet(0.1) | Another |
| --- | --- | --- | --- | --- |
| The old rule | 87.1 / 12.9 | 98.8 / 0.0 | 90.0 / 0.0 | 93.8 / 2.9 |
| Join only at 55 to 1, and found the rest apart | 100.0 / 0.0 | 85.9 / 0.0 | 71.0 / 0.0 | 79.4 / 5.5 |
| ... and found no piece within 7 to 1 of a larger one, so that it waits | 100.0 / 0.0 | 92.3 / 1.6 | 83.4 / 3.1 | 79.4 / 5.7 |
| ... or within 55 to 1 | 82.8 / 14.0 | not run | 79.0 / 3.6 | not run |

I had guessed that the devices of a piece that is not founded would wait. Many choose a like task's cluster, so founding less mixes more.

**An exact count of the labels that two groups share** did best, and was refused. It is a41d2acf, "Try counting the labels that a census's groups have in common", on the branch `tried/blinded-label-lists`.
Each group's largest device blinded 32 of its answers, and every two counted those in common by Diffie-Hellman private set intersection. Of 3,425 pairs from different tasks, none had two in common, and 96% of those from one labelling task did.
On 24 tuning censuses, by plain set arithmetic, the examples in their task's group rose from 95.9 to 99.5%, and cuts fell from 3.8 to 0.3%. A prototype on eight fresh whole fleets took one from 91.8 to 97.2%, and left seven as they were. It cost a delegate 0.1 s.

But a blinded list has no noise, and a coordinator that plays the other device can test any guess exactly. Promise 5 lets no such thing leave a device. It does show that the limit under Dirichlet(0.1) is what a fingerprint may tell, and not the data.
The trial adapter is still neither built nor measured.
