# A cluster's known answers

## The problem

With six of seven public tasks declared, most of the seventh's examples passed for one of them ([bug 2120](bugs/2120-an-undeclared-labelling-task-passes-for-a-declared-one.md)).
A sketch of twenty examples cannot tell a bank's intents from an assistant's, and no threshold on it served: waiting at 7 to 1 still left 39%.

But the operator's file has the answers themselves. Among banking77, CLINC150, HWU64, SNIPS and NLU++ hotels, only three of 335 labels are in two tasks. So the ledger keeps their hashes, and devices test their own answers exactly.

[The first design](#the-first-design) estimated how complete a file was, and had only noised centres for a cluster that was found. Beside one that a small fleet found, or an earlier release made, it had nothing.

## The design that ships

There are two exact facts: the operator's file, and what a device has itself trained in a cluster. Labelling work needs two answers in common with those, or to have no others. With `--labels` the operator says that the file is whole, and most of a run's answers must be in it.

These went: the estimate of a file's coverage, the third of it that a run needed, the 0.9 from which a file counted as complete, and the 40 bytes of a label. What is left is "most", "two" and the half by which shares of copied answers may differ.
The test against a cluster's groups, with its thresholds, is left for the rest of the cluster's first night, when no device has a record yet, and for `coordinator.any_labels`.

These choices were made by argument, and only the whole was measured.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How many answers in common with a file that may lack some? | Two. One shared label may be chance, and let 9 to 25% through by set arithmetic | Most of the run's: twenty examples of 150 labels would train nothing, and the manual of 0.3.0 asks for twenty |
| What goes into a device's record? | Answers that a fact tied to the cluster, away from the run's ends | All that it trains: a dozen examples that went astray would let all the rest of their task follow |
| A device after an upgrade | The converter notes the clusters that it trained in, and its first work there begins its record | A step for the operator. The cost is a device that changes to a like task on just that night |
| A new or wiped device | It waits, and `status` asks once for each cluster | Trusting the ledger's last cluster: a disk is often wiped to give the device another job |
| A cluster that is declared later | Its devices' records lapse | Keeping them: two tasks that shared it could never be parted |
| A fleet with no operator, or with no like tasks | A setting of its own, `coordinator.any_labels` | Reading it into `discover_tasks = true`: `upgrade` writes that, so upgraded fleets would have kept the bug |
| Corrections to a new label | They train if the device has trained that label there, or names their task | Taking the corrected answer as a tie: another task's work that is served by this adapter is all corrections too |

By `benchmarks.clusters.declared` with SmolLM2-135M-Instruct, from seed 50, which was not used before. The figures are % of the five labelling tasks' examples.

| Beside tasks that were | Before: waits | misplaced | leaks | Now: waits | misplaced | leaks |
| --- | --- | --- | --- | --- | --- | --- |
| Declared from 20 examples | 2.07 | 0.01 | 3.90 | 2.62 | 0.02 | 1.11 |
| Declared from 100 | 1.48 | 0.00 | 0.34 | 0.40 | 0.00 | 0.24 |
| Declared from 100 and one of each label, with `--labels` | | | | 1.41 | 0.00 | 0.08 |
| Found by a checked census | 0.28 | 0.00 | 7.93 | 3.94 | 0.00 | 0.57 |

Each declared row has ten draws of 96 devices, and the last row five fleets, so a few devices move a figure. Small and upgraded fleets have tests on made-up labels, and were not measured on real text.

With `--found`, 60 devices of seven tasks have a first night, and the second is counted. Its row "before" is today's code with `--any-labels`. More of the founders' own work waits, probably because one night's record can lack the next night's labels.

**What no fact stops.** A short run of a task with many labels repeats none, and is then just like short free text. So are a few examples, which vote. Both can train in a cluster that is not known to have labels. `--free-text` is the same gap by the operator's word: with it on the three tasks of free text, 0.9% of an undeclared labelling task trained there, for 0.08% without.
Sketches alone still part tasks of free text. Undeclared WebQuestions leaked 0.2 to 9.8%, as before, and the first censuses of those small fleets often joined it with XQuAD.

**What it costs.** Long answers that repeat now count as labels. The benchmark draws DialogSum's summaries again under other prompts, and 4% of them waited beside a file of 100, where none did. `--free-text` cures that.

**What failed.**

- Keeping the hashes of answers that quote their prompts. The default workload's summaries repeat in a sorted file, and waited.
- Letting the sketches overrule the labels. Six of twenty devices with banking77's intents by Dirichlet(0.1) waited, though the file had their labels. Now a run that has mostly a cluster's known answers is no stray.
- Letting the prompts still object to such a run. The odds gave c1 to prompts with 64 more words, and a depot's prompts lie up to 0.09 from its task's, where other tasks begin at 0.1. So a second task with the same labels [needs the operator's word](../docs/clusters.md#what-needs-your-word).

# The first design

It was replaced in 92a94b51.

## The options

By set arithmetic alone, on 1,500 uneven devices with five kinds of skew. *Waits* is the % of a declared task's examples that are refused, and *leaks* the % that some other task would accept.

| A run must have | From 20 examples: waits | leaks | From 100: waits | leaks |
| --- | --- | --- | --- | --- |
| One answer in common | 0.4 | 8.8 | 1.1 | 24.8 |
| A quarter of those that the task's own work would have | 0.6 | 2.9 | 1.1 | 0.1 |
| Half of them | 2.8 | 2.8 | 1.1 | 0.1 |

One answer is too few, because of those three labels: a larger file is likelier to have them, and so does worse. "Every answer is in the file" was not tried, since one rare label would then hold a whole run.
The rule takes **over a third**, so that two tasks of three labels with "other" in common are apart. What the task's own work would have comes from the file itself: the share of its examples whose answer comes again (Good and Turing).
That third is a threshold, but on an exact count. With every label in the file twice, a task's own runs have all their labels there, and the others have about one in fifty.

## Which tasks have labels

Twenty examples of 150 labels may repeat none, and then look just like twenty short free answers. Only the operator knows, so `task` says what it took them for, and `--labels` and `--free-text` overrule it.

- Answers that are copied from their prompts are no labels. The device's test of that, on tokens, never holds for XQuAD, so `task` tests the text.
- Hashes are tested only if most examples share their answer with another, in the file or in the run. Testing at any repeat in the run kept 40% of XQuAD waiting, and 12% of WebQuestions.
- Otherwise the *kind* of the answers is tested: the share that are short and no copies from their prompts. It is 0 for XQuAD and DialogSum, and about 0.9 or more for every set of labels. The share of copied tokens did not serve: runs of XQuAD had 0.3 to 0.96, and those of CLINC150 up to 0.83. So a device decodes up to 128 examples of a run, and loads its tokenizer once more for that.
- The commonest answer counts twice at most. An extraction task that mostly answers "none" would otherwise seem to have shown all its answers.

## What failed

**Letting the answers choose.** At first a cluster that shared a run's answers won over those that have no set. XQuAD then trained in WebQuestions' cluster, for one answer in common: 18 to 32% of its examples. Now the sketches choose as before, and the answers can only refuse that choice.

A refused run may go to a task whose labels it gives, or to one of free text that would refuse any labels. Without the second, 99% of XQuAD waited beside a large file of WebQuestions.

**Testing whenever the file repeats any answer.** It was meant to keep XQuAD out of labelling tasks. But the default workload's answers are short and seldom repeat, so its own runs often had none of their file's: 16 of 200 devices were refused in one night. No test declared that workload. One does now, and none of its 15,286 examples waits. Such a run also held the round open for founders, though it had asked for no census.

## Clusters that a census found

No exact fact serves there. A hash of a device's answer is a fixed code for its tokens, and must not leave the device. So each cluster of a large fleet keeps the centres of the groups that made it, and a run is tested against them as in [the census](checked-census.md). This is a threshold on noised centres.
These are 3,615 latecomers to 40 fleets. *Leaks* is the % of a task's examples that train in another cluster once its own is taken away, at the threshold at which 1% of a task's own examples wait. The thresholds were chosen on these same fleets.

| The test | Leaks |
| --- | --- |
| The usual odds, which let 74% through as they shipped | 47 |
| Shared answers with the task's one centre | 55 |
| The misfit alone | 40 |
| Shared answers with the groups' centres | 30 |
| The misfit, and shared answers with the one centre | 20 |
| **The misfit, and shared answers with the groups' centres** | **7** |
| A logistic fit of all these | 4 |

At the threshold that ships, 3.4% leak where 69% did. Of a known task's latecomers, 1.7% wait for 1.2%, and 0.15% are misplaced for 0.56%. With only the noisier copies that the ledger stores, leaks nearly double.
A later census's cluster is kept in the same form. That has a test on made-up labels, and was not measured on real text.

## A few examples

Under 16 examples say nothing without noise, so an exact test cannot decide for them. Each votes for a task that has its label, or for waiting if the nearest task's file is complete and lacks it. Waiting needs two more votes, so that noise keeps four sound examples back 0.1% of the time and not 0.9%.

## The result

By `benchmarks.clusters.declared` with SmolLM2-135M, in % of the five labelling tasks' examples. The second half is on fresh seeds, with WebQuestions as an eighth task. It was run before a refused run could go to a task of free text.

| Declared from | Without answers: waits | misplaced | leaks | With them: waits | misplaced | leaks |
| --- | --- | --- | --- | --- | --- | --- |
| 20 examples | 0.5 | 2.03 | 71.6 | 3.2 | 0.05 | 1.9 |
| 100 | 0.0 | 0.87 | 70.8 | 0.3 | 0.00 | 0.3 |
| 1,000 | 0.1 | 0.05 | 68.5 | 1.5 | 0.00 | 0.1 |

Undeclared XQuAD leaks 0.2%, where it and DialogSum together leaked about half.

**A night through the real commands** had SmolLM2-135M-Instruct, four cores and the settings that ship. Seven devices had 16 of banking77's intents, DialogSum or XQuAD, and one of the seven had all three. An eighth had 120 examples of CLINC150, which was not declared.
The first run trained those 120 in XQuAD's cluster, whose held-back loss rose from 0.44 to 0.87. That find brought the test of the answers' kind. In the second run they waited, and `status` asked for their task. The round took 91 s and saved 1,026 examples. Each cluster had three devices, and exactly its own task's held-back examples. All three versions were released.

| On 60 unseen examples | Declared from | The base model's loss | The release's | Score |
| --- | --- | --- | --- | --- |
| banking77 | 60 | 5.785 | 0.041 | 93.3% accuracy |
| DialogSum | 20 | 2.869 | 1.730 | 0.268 ROUGE-L |
| XQuAD | 20 | 3.248 | 0.450 | 55.0% exact match |

**The source is longer**, by about 500 lines since 0.3.0 in the files that place examples. The facts replace no guess while small fleets may discover and free text needs sketches. Deleting the second weighing of a sorted stretch's parts was tried, and left near-copies waiting.

## A sorted stretch

Two tasks in a row whose answers both count upwards are one sorted stretch, whose parts disagree, so all 216 examples of a test waited. The test had been made to pass by shuffling its data, and has its order back.
A part is no fair sample only because it has few answers. So a part that has a declared task's labels, or 16 different answers that are at home in a cluster, now trains whatever the other parts choose.
