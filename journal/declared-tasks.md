# Small fleets declare their tasks

## The problem

With no declared task, up to 24 small fleets of 40 trained examples in another task's cluster (bugs [420](bugs/420-two-labelling-tasks-shared-a-cluster.md) and [1262](bugs/1262-a-blurred-centre-stayed-blurred.md)).
A centre of a few hundred examples is mostly noise, and the noise is the privacy guarantee. [Each earlier fix](small-fleets.md) moved the line between two cases that look alike. Side clusters, the last of them, caused three more bugs (1431, 1432 and 1434).

## The options

First nights of 40 fleets of 8 to 12 uneven devices, with Kestrel's three made-up tasks and a median of 60 examples, by the product's decisions without servers. The cells count fleets with over 16 examples misplaced.

| | Calling together | In waves |
| --- | --- | --- |
| Release 0.3.0 | 4 | 24 |
| Every doubtful run waits | 4, and 15% of examples wait | 2, and 53% wait |
| **Tasks are declared from 20 examples** | **0, and all are trained** | **0, and all are trained** |

A stricter threshold is a poor trade, and twenty examples of each task are a cure. So under 40 enrolled devices, only the operator founds clusters. The number 40 is where [the earlier runs](evidence.md#the-rules-and-figures-in-detail) reached 99%. It was not measured again.

- **`discover_tasks` has three values.** `false` already meant that all work joins the nearest cluster, and programs rely on it. So the new rule is what leaving it unset means. `init` used to write `true`, so most old files keep their behaviour untouched, and the upgrade writes it into the rest.
- **`open` refuses, and the schedule does not.** A scheduled round with no task refuses each device as `fits_no_cluster`. That needed no new case, and `status` then asks the same question as for any other waiting work.
- **Enrolled devices count, and not a token's uses.** A depot's token for 500 with five devices behind it is a small fleet.
- **Only a large fleet's first census waits for half of it.** In a fleet of two, that rule would hold the first device for 24 minutes of a four-hour window.
- **The emulator discovers if a workload has no `tasks/`**, since the format promises that no server is then told of them.

Side clusters and sharpening went, with two fields of the ledger. [Bug 1260](bugs/1260-a-small-task-waited-for-ever.md) comes back as a question in `status`. A small fleet that sets `discover_tasks = true` has all the old faults, and loses the seventh of later mixing that sharpening removed.

## Declared labelling tasks were still confused

Kestrel's tasks are easy to tell apart. Among banking77, CLINC150, HWU64, SNIPS, NLU++ hotels, DialogSum and XQuAD, they are not. These are the examples misplaced, in %, of 1,000 devices on both models and five kinds of skew:

| Declared from | 20 examples | 100 |
| --- | --- | --- |
| The likeliest centre, with ties within one nat settled by distance | 3.4 | 1.6 |
| **The best fit of the distinct answers, among those within three nats** | **1.0** | **0.06** |
| ... with the odds of shared answers added | 1.0 | 0.06 |

[The checked census](checked-census.md#placing-a-device) has that rule. Twins declared from 40 examples then lost one device of twelve to the other twin, since their fits differ by chance. So centres with the same labels are always tied, and the pairing decides.

**What is left.** A labelling task that is not declared passed for one of the six others for 57% of its examples. It "fits", and so does not wait. Waiting at 7 to 1 would leave 39%, and keep 2.3% of declared work waiting. [Keeping a task's answers](declared-answers.md) has since brought that to 2% or less.

## A sorted file

[Bug 1280](bugs/1280-a-sorted-files-labels-trained-in-another-task.md): each label of a sorted file is a run, and no fair sample of its task. Examples misplaced and waiting, of 21,600 in 72 files, among three declared tasks:

| | One task | Two tasks, each sorted |
| --- | --- | --- |
| Each part chooses | 737, 946 | 846, 952 |
| Only the parts that differ from the majority wait | 0, 1,683 | 365, 5,186 |
| ... unless they are sure | 0, 1,683 | 375, 4,780 |
| **If the parts disagree, all wait** | **0, 6,282** | **32, 20,645** |

Waiting loses nothing, and one `--task` ends it. The majority's rule trains more, but takes a smaller task along.
