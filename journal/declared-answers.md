# A declared task keeps its answers

## The problem

With six of seven public tasks declared, most of the seventh's examples passed for one of them ([bug 2120](bugs/2120-an-undeclared-labelling-task-passes-for-a-declared-one.md)).
A sketch of twenty examples cannot tell a bank's intents from an assistant's, and no threshold on it served: waiting at 7 to 1 still left 39%.

But the operator's file has the answers themselves. Among banking77, CLINC150, HWU64, SNIPS and NLU++ hotels, only three of 335 labels are in two tasks. So the ledger keeps their hashes, and devices test their own answers exactly.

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
