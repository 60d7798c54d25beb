# Parting two tasks with the same lengths

On SmolLM2, `workload`'s damage and route [were one cluster in 16 of 16 draws](evidence.md). The first three fixes each cut one task in two. [The fourth](#the-cause-is-one-axis-of-the-head) was kept.

## What sharing costs

Two real nights of the same data, scored on 210 held-out examples. The joint one had 28 split cores. The other had two, and no chat devices, so not all of the gap need be from sharing.

| | Loss, joint and own | Exact, % |
| --- | --- | --- |
| damage | 0.843, 0.727 (the gap ± 0.014) | 2.9, 8.1 |
| route | 0.791, 0.759 (± 0.006) | 1.4, 3.8 |

Later nights do not part them, since loss only chooses among clusters. In two simulated fleets of 300, 21 to 24% of examples were misplaced on each of three nights. Declaring both then left none.

## Three causes

- **Lengths.** The odds have no case for another task with the same lengths, so equal lengths outweigh other words. The fix adds that case.
- **Scale.** The distances were fitted on the small model. SmolLM2's head halves these tasks' distance (0.19 for 0.40), and their answers' spread too (0.15 for 0.30). The fix scales the distance between depots by the run's own spread, with no new constant.
- **Sides.** With 48 examples a device, the census cannot tell the cut from luck, and proposes only the blend. The fix also proposes each group's two sides. I expected the odds alone to do, and found this in the table of evidence.

Figures are from the product's decisions without servers, on tuning seeds. The cuts are in fleets of 10 and 100 with DialogSum and XQuAD, on the small model. SmolLM2 had none.

| | Parted, 300 devices of 48 | 96 of 48 | 40 of 200 | Free text cut |
| --- | --- | --- | --- | --- |
| As shipped | 0 of 3 | | 0 of 6 | 0 of 15 |
| Lengths | 0 of 3 | | 5 of 6 | |
| Scale | 0 of 3 | | 5 of 6 | |
| Sides | 0 of 1 | | | |
| Lengths and sides | 3 of 3 | | | |
| ... with that case for free text only | | 3 of 6 | | 2 of 15 |
| ... and scale | 1 of 1 | 4 of 6 | | 2 of 15 |
| Scale and sides | 3 of 3 | 1 of 6 | | 0 of 15 |
| ... with a weaker prior on the spread | | 1 of 6 | | 0 of 15 |

DialogSum's depots are up to 0.21 apart in their answers on the small model, which is more than damage and route on SmolLM2. Lengths and scale without sides parted 3 of 3, but by the luck of a noisy single fingerprint.

## The best one, on fresh seeds

"Try scaling depots' distances by the variety of their answers" has scale and sides. It parted 12 of 15 fleets of 300 with 48 examples, 6 of 6 of 200 with 200, 7 of 9 of 40 with 200, 2 of 9 of 96 with 48, and the real night.
In 60 fleets of fresh text on both models it cut nothing, and one more fleet joined two tasks.

**It lost on `--easy`'s chat.** Those answers are nearly all one template, so their spread is small (0.18), yet depots' own names put them up to 0.17 apart. Three depots were cut, or left waiting, in 7 of 72 draws, against none.
Seven tests failed too, as when 141 examples of a declared chat trained with damage. So a small spread does not mean near depots.

## The cause is one axis of the head

The widest axis of SmolLM2's head has about 60 times the mean variance, at 135M and at 360M. The small model's has 7. Taking it out restores the scale on which the odds were fitted.
Distances between answers' sketches on SmolLM2-135M, without noise:

| The head's rows | damage to route | `--easy` chat's furthest depots | DialogSum's | DialogSum to XQuAD |
| --- | --- | --- | --- | --- |
| As in 0.1.0 | 0.19 | 0.10 | 0.09 | 0.23 |
| Centred on common tokens | 0.25 | 0.13 | 0.13 | 0.34 |
| **Less the widest axis** | 0.44 | 0.19 | 0.17 | 0.31 |
| Less four axes | 0.49 | 0.19 | 0.17 | 0.33 |
| Whitened | 0.45 | 0.18 | 0.17 | 0.33 |
| No model: hashed tokens | 0.67 | 0.25 | 0.27 | 0.24 |
| The small model, as in 0.1.0 | 0.40 | 0.16 | 0.18 | 0.31 |

Whitening gains no more than one axis does. Hashed tokens put DialogSum's depots further apart than two real tasks.
On the small model, taking an axis out gained little (0.42), and 15 tests with fixed draws failed. So it goes only if it has 16 times the mean variance. That threshold rests on three models, and no other family was tried.

The noise and each example's clipping are unchanged, and so is the guarantee. A centre cannot be converted, since each example was normalized with the axis in.
So an upgraded deployment keeps the old sketches, and this fault, until its model changes.

Fleets that trained over 16 examples in another task's cluster on either of two nights, on SmolLM2, by `benchmarks.clusters.failures`. None cut a task in two.

| | Old sketches | New |
| --- | --- | --- |
| Default workload: 40 devices of 200, 96 of 48, 300 of 48 | 12 of 12 | 0 of 12, and 0 of 24 on fresh seeds |
| ... 6 to 12 devices of 40 or 100, a fifth changing task | 80 of 80 | 30 |
| `--easy`, as small | 49 of 80 | 35 |

The small fleets and the fresh seeds also have the next section's kept change. `--easy`'s chat alone, on three depots, was cut or kept waiting in 0 of 24 fleets on each model.
On fresh public text, the share of devices at home on night 3 moved by -1 to +3 points, with eight seeds for each kind of fleet.

**The first real night on SmolLM2 still joined them.** It had 16 devices on four busy cores, and its first census founded a cluster on one device.
Simulated fleets of 16 that call in waves of 1, 7 and 8 were mixed on night 1 in 8 of 32, and on night 2 in none.
In a second real night of that data, all 16 were in the first census, which founded three clusters.

## Small fleets

Printing each misplaced run's odds showed four causes. A run trains unless the odds against are 55 to 1. A centre that blends two tasks holds both. A centre never gets sharper. And a run of under 16 examples gives no odds.

Of 48 fleets on the small model, those mixed on night 1 and on night 3. Each row is one change alone. These fleets are not those of [the earlier 21 of 160](evidence.md), and the rates cannot be compared.

| | `--easy` | Default, no instructions | Three public tasks | One task, cut |
| --- | --- | --- | --- | --- |
| Before | 18, 6 | 18, 17 | 15, 13 | 0 |
| "Try a case for another task with the same lengths, labels too" | 16, 4 | 13, 10, and one cut | 15, 12 | 1 |
| Doubters are left out of a new centre | 19, 6 | 18, 16 | 14, 13 | 0 |
| A run waits at 7 to 1 | 14, 3 | 15, 14 | 14, 10 | 0 |
| One centre may veto its cluster | 17, 4 | 17, 15 | 15, 13 | 1 |

Waiting at 7 to 1 left 20 to 77% more examples untrained after three nights. **The case for the same lengths was kept, for free text only.**
On fresh seeds it took the default workload from 40, 37 to 34, 23 of 80, and `--easy` from 35, 9 to 35, 7 of 112. Public text stayed at 40, 21 of 112, and cuts at 1 of 48.

**It is not shown that no design could tell.** In many failures the device's own odds were 7 to 40 against the cluster that it trained in. Averaging a centre over nights is the likeliest cure, and was not tried.
Nor was anything new tried for the depot with long labels of its own.

## Two small devices of 200 wait

Their 17 and 23 free answers repeat by chance, and pass for labels. "Try widening a short run's repeats at every level" mended that, but 15 labels then trained with free answers.
"Allow for chance in a short run's repeats" used a Poisson variance and passed every test of clustering. Fleets of 200 with a waiting device fell from 3 of 24 to 1.
I landed it before judging it on fresh seeds, where `--easy` fleets mixed on night 3 rose from 7 of 112 to 18. It was taken out, since a device that waits loses nothing.

## Two fleets that look the same

Forty devices have 100 examples each. Twenty have "Sort box 7." with answers like "the red box is at the north gate", and twenty have "Find box 7." with "the red box is on the north gate".

| | The operator's view | Right |
| --- | --- | --- |
| One fleet | Sorting and finding are two tasks | Two clusters |
| The other | One task, which says where a box is. Two depots word it differently | One cluster |

Every byte on every device is the same, so no fingerprint, however exact, and no loss can get both right. Nor is a lower threshold the better guess.
Without noise these two are 0.09 apart in form, and 0.11 in their prompts. Two depots of one public task of free text are up to 0.10 to 0.19 apart in form, and 0.21 to 0.28 in prompts (DialogSum, XQuAD, SciTLDR and WebQuestions, eight depots each).
Whatever distance parts them also cuts each of those four.

That does not cover the old sketches of an upgraded deployment, which hide a difference that new ones show. Their centres cannot be converted, and founding anew at the upgrade was not tried.
