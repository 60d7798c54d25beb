# Small tasks and small fleets

[The last entry](like-tasks.md#small-fleets) named what was untried. Two changes were kept: side clusters, and centres that sharpen. Neither helps a first night.

Figures are from the product's decisions without servers, on the small model, by sketches alone, over three nights. The fleets are those of `benchmarks.clusters`, with 6 to 85 uneven devices: one task alone, three, three in waves or drifting, and four.
One thing was added: a waiting run keeps its fingerprint, as on a real device. The benchmark draws a new one each night, which flatters it (293 examples mixed on night 3, for 652).

Choices were made on CLINC150, banking77, DialogSum, XQuAD and Kestrel's tasks. This table has 384 other fleets, of HWU64, SNIPS, SciTLDR and WebQuestions, and of Kestrel's with fresh seeds.

| | Examples in another task's cluster, nights 1, 2 and 3 | Fleets with over 16 on night 3 | Tasks cut | Examples that still wait |
| --- | --- | --- | --- | --- |
| Before | 7,822, 5,560, 5,063 | 57 | 2 | 1,857 |
| Side clusters | 7,822, 5,560, 5,058 | 57 | 2 | 459 |
| ... and centres that sharpen | 7,822, 4,931, 4,229 | 45 | 2 | 548 |

All figures here are from before "Place sorted files, short runs and a change of task by the examples' own words". SmolLM2 and fleets of 300 were not run.

## Waiting ends

Promises F4 and R10 ask that a small task be trained, and in no other task's cluster. Only a cluster of its own does both ([bug 1260](bugs/1260-a-small-task-waited-for-ever.md)).

Adding up fingerprints over nights would not do: the waiting examples are the same ones each night. So the nights themselves count. A run of 57 founds on the second, and one of 16, which is likelier to be an error, on the seventh.

The plain way is to let nights count towards the quorum too. It was not built, for two reasons. A patient liar could then found a sharper copy of an honest centre, and draw its devices away.
And a centre of 16 examples is all noise, so no work would be sure that it is not its own. A side cluster is therefore offered only to its members. A liar's is harmless until a quorum of devices that are at home nowhere prefer it.
Liars can fill the twelve places, and small tasks then wait as they did.

## Centres that sharpen

The leader averages a later night's fingerprint into the centre that its device finds likeliest. On 288 fleets of the tuning text:

| A fingerprint counts | Mixed on nights 1, 2 and 3 | Cut |
| --- | --- | --- |
| Never | 9,433, 4,937, 4,272 | 6 |
| At 7 to 1, when a census begins | 9,579, 4,756, 3,827 | 6 |
| At even odds | 9,849, 4,203, 3,585 | 5 |
| ... and earlier nights' strays enter the proposals too | 9,849, 4,247, 3,352 | 5 |
| At even odds, not on a centre's first night, and bounded against liars | 9,433, 4,330, 3,791 | 6 |
| **... when the census ends, and without its founders** | 9,433, 4,574, 3,611 | 5 |

Sharpening before the census failed the test of a second labelling task, probably since that task's first fingerprints entered the old one's centres. Earlier strays were within chance, and would need more memory.

It was expected to be the cure, and removes a seventh of the later nights' mixing. In the failures that were read, the task that trains in the wrong cluster has no sharp centre of its own: three fingerprints of 33 examples have three times the blur of one of 99.
And a centre that already blends two tasks is sharpened by both.

No device sends anything more, so the guarantee is unchanged. Each move stores another noisier copy. Together the copies hide a lone founder's fingerprint less well than [one does](stored-centres.md), which is why a move must gain half as much again.
A liar can keep a centre from moving.

## A first census on one device

Eighty fleets of 16, of both kinds of text, called in waves of 1, 7 and 8.

| | Mixed on nights 1, 2 and 3 | Cut |
| --- | --- | --- |
| As shipped | 7,546, 1,987, 1,754 | 1 |
| A blurred cluster takes a group only at even odds | 2,180, 1,183, 754 | 9 |
| A first caller with under 100 examples waits for the next wave | 2,527, 1,701, 1,351 | 0 |
| No waves | 558, 537, 575 | 0 |

The second trades mixing for cuts. **The third works, and is not built.** The simulation lets that device wait for as long as it takes. A real one cannot know whether the next wave will come, so a pilot with one absent device would wait for much of its window.
That wait is what is left to design.

## Devices that all have a few examples

[Bug 119](bugs/119-a-fleet-of-tiny-devices-found-no-tasks.md) left labels with the saved-up sketches to try. Here a device kept its first examples that had not voted, and was a full witness for them in a census. Twelve fleets of 30 devices with 3 to 10 examples a night ran twelve nights.

| Saved up | Mixed on night 12, % | Found all three tasks | Cut, of three tasks | Cut, of one labelling task |
| --- | --- | --- | --- | --- |
| None | 64 | 0 | 0 | 0 |
| 32 | 33 | 4 | 0 | 0 |
| 64 | 34 | 4 | 3 | 0 |

So labels end the cuts of one task, and the mixing is halved. Two fleets in three still miss a task. Once there are two clusters every example is spent on a vote, so no more can be saved up.
**It is not built.** A device would have to keep exact sketches and hashes of examples that it has trained and erased.

## Whether devices do better apart

A release was trained on 384 examples of three depots, with plain LoRA. Another depot's 112 then went on from it alone, or with 192 more of those three. These are losses on 32 of its own, over three seeds.

| The depot does | Its loss apart, less that together | Its loss under the release, over that under the base model |
| --- | --- | --- |
| The same task: CLINC150, banking77, HWU64 | 0.00 to 0.20 | 0.43 to 0.73 |
| Another labelling task: hotels, SNIPS | 0.05 to 0.26 | 0.72 to 1.24 |
| WebQuestions | 0.06 to 0.12 | 1.16 to 1.31 |

**Nobody did better apart**, in 18 of 18. As a condition for founding, that would end the cuts by uniting unrelated tasks, so it failed.
What the release has already taught nearly tells them apart. But the ranges meet, and a model that learns a format from any release would probably narrow the gap. It was not tried on one.
