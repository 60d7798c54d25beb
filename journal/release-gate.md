# The release gate: one vote each, and a change told from noise

**The problem.** The emulator turned the gate off and exported held versions, so no figure had ever passed through it. With it on:
a real change of the answers was held for three nights, nine old examples outvoted 239 new ones, one device decided a release by
reporting 128 losses, a rollback released a held version, and a hold muted carried updates. [Releases](../docs/releases.md) says
what is built now.

## How to count votes

The share of 300 simulated nights that each rule holds. Honest devices report 8 rises in loss with a spread of 0.3; liars report 128
of ±30.

| Night | Wanted | Pooled examples, 2% clipped (before) | Mean of devices | Median of devices | **A fifth of devices clipped** |
| --- | --- | --- | --- | --- | --- |
| No change, 3 devices | 0 | 0.03 | 0.09 | 0.24 | 0.05 |
| No change, 30 devices | 0 | 0.04 | 0 | 0.02 | 0 |
| Better, 3 liars of 256 | 0 | 1 | 0 | 0 | 0 |
| Worse, 3 liars of 256 | 1 | 0 | 1 | 1 | 1 |
| Better, 1 liar of 20 | 0 | 1 | 1 | 0 | 0 |
| Worse by 1 on a third of the devices | 1 | 1 | 1 | 0.02 | 1 |
| Worse by 1 on a tenth | either | 1 | 1 | 0 | 0 |

The last row is the price: a tenth that is harmed cannot be told from a tenth that lies. The smallest rise that holds a version
went from 0.01 to 0.05, since that is what colluding devices are allowed to cost a night that must still be released.

The lot is drawn with a secret of the round, from the devices that have trained the cluster. Fewer than half of a panel decide nothing:
otherwise a liar has only to wait for an outage.

## Two nights, not four

Releasing every second contradicting night would release two nights of shuffled labels too. Three tests for the difference; only the
last was built, and the others were rejected on paper.

| Test | |
| --- | --- |
| Last night's held version beats the released one on tonight's examples | A version that guesses beats one that is confidently wrong, so noise confirms noise. |
| The new version does better on tonight's answers than on the old ones | A change to harder answers fails it, and would be held for ever. |
| **Tonight's answers fit their own prompts better than one another's** | Under shuffling the difference is zero in expectation, whatever the labels' frequencies. It costs 8 more forward passes. |

It is used only to refuse a *change*, never a first night: a small model on hard text may learn the answers' form long before their
link with the prompt. Two different learnable mistakes on two nights running still pass as a change.

## Rules that went

- **A new cluster inherited its parent's release**, and so handed a new task the old task's adapter. It now has none until its own is
  measured. Its parent's is only the yardstick.
- **A rollback reached every descendant**, and released the parent's weights there. It now touches one cluster.
- **`deserted`.** An unmeasured version is never released, and the next night's review covers it.
- **A hold at the next round's opening**, which muted what had been carried meanwhile. It now happens with the verdict, and mutes nothing.

## Two wrong guesses, found by ten nights through the real commands

`benchmarks/quality/ten_nights.py` judges each morning by what twelve devices have fetched.

1. *A task is new if its parent's adapter is nearer to the base model's loss than to the new version's.* I expected other labels for the
   same prompts to cost the old adapter about 3, against the base model's 7.8. They cost 5.9, since it is so sure, which would have passed
   a night of wrong labels as a new task. The fingerprint knows better: a new task has another form, and other labels make a twin.
2. *Holding a bad night undoes it.* The shuffled night also founded a twin cluster, on the word of two of the task's eight devices. Its
   version was held, but it stayed, devices fell into either at random, and a later rollback reached only some of them
   (the first run in `benchmarks/results/ten-nights.jsonl`). A twin whose first night is noise is now retired with the verdict.

The next two runs founded such twins on ordinary nights too, so the first may have been chance as well. The share of 30 draws of the
fingerprints' noise in which a group was parted, at 192 examples a device:

| Fewest on a side, margin | One task of 8 | of 12 | of 16 | of 24 | Twins, 4 + 4 | 8 + 8 | 12 + 12 | 30 + 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4, 0.9 (before) | 0.23 | 0.13 | 0.07 | 0 | 0.27 | 0.57 | 0.53 | 0.87 |
| 4, 1.0 | 0.03 | 0.03 | 0 | 0 | 0.07 | 0.17 | 0.17 | 0.53 |
| **12, 0.9** | 0 | 0 | 0 | 0 | 0 | 0 | 0.13 | 0.87 |

A task in pieces is the dearer mistake, and a small fleet's operator can name twins.

After that, all ten mornings were right on seed 0 and on a fresh one, at `e7d0137`. The shuffled night left the task's loss at 0.000. The
changed answers cost 6.3 on their first morning and 0.002 on their second. The new task had its own adapter on its first, at 0.17 and 0.31.

**Cost.** With 200 emulated devices and two split servers on a busy machine, the last verdict came 24 s after the last version, on nights
of 50 and 68 s. The panel is the same size in any larger fleet.

## Devices with two tasks

They held back their newest examples, so a task that always comes first was never measured. Spreading the sample evenly would need
no knowledge of the tasks, but cuts the bookmark's six spans to pieces. So a device that finds several runs of examples reads its files once
more, and holds back from each. The coordinator, and not the device, says which cluster to measure next: a device cannot know that
last night's carried update put it on a panel.

## Fetching

A release is announced in the reply that idle devices already ask for, so 40,000 of them make no new call. Each has its turn, from a
hash of its name. A queue of reserved times would be tighter, but one device could lengthen it by asking. Promise 2 needs no new
mechanism: a hold renumbers the released weights, a round's close renumbers a last version that has fallen behind another cluster's, and a
coordinator offers nothing older than what a device has trained on.

Left open: a device that spends its whole byte cap on training does not measure, and fetches a day late.
