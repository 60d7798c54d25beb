# Sorted files, short runs and chance repeats

A run was judged as a fair sample of its task, by sketches alone. Sketches are coarse because they are sent. The device has the exact tokens, and now uses them for what it decides alone (`device/training/wording.py`).

`python -m benchmarks.clusters.queues` places awkward queues among the clusters of a fleet of 24, with no servers and no losses. Changes were chosen on Kestrel's easy tasks, CLINC150, DialogSum and XQuAD.
They were judged on the default workload, HWU64, SciTLDR and WebQuestions. That text also showed up two of the failures below, so it is not wholly unseen.

| Of 144 queues, and their examples | Misplaced before | Now | Waiting before | Now |
| --- | --- | --- | --- | --- |
| 100, then 100 of another task | 6, 6 | 5, 5 | 0 | 0 |
| 20 amid 300 | 22, 128 | 11, 88 | 0 | 0 |
| 10 amid 300 | 144, 1,440 | 16, 142 | 0 | 0 |
| 300 sorted by answer | 25, 494 | 10, 68 | 14, 330 | 12, 258 |
| 240 and 60 of another, each so sorted | 50, 730 | 38, 412 | 5, 135 | 5, 140 |
| ... of a task with no cluster | 144, 7,499 | 144, 7,306 | 5, 111 | 8, 190 |
| 240 and 60, sorted together by prompt | 61, 1,682 | 52, 1,517 | 2, 41 | 1, 17 |
| 300 from a sorted file of 22,000 | 7, 731 | 6, 678 | 51, 6,205 | 49, 6,232 |

Waiting counts only tasks that have a cluster. 600 lines of a public file, in its own order, were misplaced in 13 of 72 draws, and now in 10.
On SmolLM2, which shaped nothing, the examples misplaced fell from 1,443 to 95 with 10 amid 300, from 86 to 70 with 20, and from 686 to 279 in files sorted by answer.
A sorted task with no cluster is still mostly trained in another's, since a run of one label never waits.

## Sorted files

The hard part is a second task in the same file. Each cell is the examples misplaced on the tuning text.

| A part that is nowhere at home goes with the sorted whole | One task | Two tasks | A new task, beside one cluster |
| --- | --- | --- | --- |
| Never, as before | 1,595 | 1,632 | 7,552 |
| Always | 110 | 4,690 | |
| If its form is no odder than the oddest other example's | 143 | 4,580 | |
| If its prompts have the usual words | 201 | 2,436 | |
| If its form is nearest to that cluster | 401 | 805 | |
| ... and its prompts have the usual words | 313 | 678 | 17,693 |
| ... and only the answers' order counts | 348 | | 10,934 |
| **... and it is not surely stray with each answer counted once** | 348 | | 7,529 |

I would have kept the sixth row. Tests through real servers failed on it: with one cluster every form is nearest, and prompts that begin with a serial number are sorted. The last column was added then.
The usual words were dropped after the last row, which does their work. It gives back the gain in waiting: 3,643 examples of one task wait, as 3,659 did before, where the sixth row left 284. Training cannot be undone, and waiting can.
So near-copies are mended only where their repeats alone spoke against them, as in bug 475's chats.

## Short runs

Seeking stretches of 8 in place of 16 found more, but also cut one task by chance, and missed 20 amid 40. So the old search stays, and a shorter stretch must also differ in its prompts.
Moving every cut by the prompts' words moved chance cuts too, and misplaced two examples in two tests. So only a cut at which the prompts differ is moved.

## Chance repeats

Of 96 small fleets of Kestrel's tasks, those that trained over 16 examples in another task's cluster, and those that did on night 2. [Two earlier fixes](like-tasks.md#two-small-devices-of-200-wait) failed likewise.

| | Mixed | On night 2 |
| --- | --- | --- |
| Before | 30 | 21 |
| Repeats averaged over every hand of 16 | 31 | 23 |
| ... only to excuse a run from refusal | 31 | 23 |
| **Answers that quote their prompt may count once** | 30 | 21 |

The average also misplaced 7,857 examples for 7,813, in 138 fleets of fresh text with 30 examples a device. It is the better estimate, but any doubt that it adds lets a run train.

## Whole fleets

Uneven devices on the fresh text, with queues in random order, over three nights. None cut a task in two, before or now. So the changes gain in awkward queues, and elsewhere change little, either way.

| Examples misplaced | Before | Now |
| --- | --- | --- |
| 12 fleets of 6 | 28 | 28 |
| 12 of 10 and 3 of 40, of which 30% change task each night | 114 | 101 |
| 120 of 10, with 30 examples each | 7,358 | 7,371 |
| 18 of 40, likewise | 442 | 442 |
| 3 of 300, likewise | 159 | 168 |

Of 48 fleets of 200 with 25 of Kestrel's easy examples each, 5 cut a task in two, and none does now. Examples waited after the first night in 6, and now in 5, and after the second in 6, and now in 3.

## A second labelling task

A device's second labelling task still joins its first where the centre's noise feigns a shared label: 1 of 300 draws. Its odds are then only a little against.
The device could remember what it trained there, and keep out a run that has none of those labels, at any odds under even. That catches the one draw.
But a device whose one task brought seven labels on the first night and three others on the second was then cut off in 67 of 80 draws of banking77 and HWU64, where 9 are now. The rule was applied to the odds, and not built.
