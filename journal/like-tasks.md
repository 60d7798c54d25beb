# Two tasks with the same lengths still share a cluster

On SmolLM2, `workload`'s damage and route [were one cluster in 16 of 16 draws](evidence.md). Nothing was kept: each fix that parted them also cut one task in two.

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

Not tried: whitening the head's rows before they are sketched, which might mend the scale at its source but changes every stored centre; and scaling for each model, not for each run.
