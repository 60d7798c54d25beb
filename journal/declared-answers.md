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
- A file that repeats no answer is tested only against runs in which most examples share an answer. Testing at any repeat kept 40% of XQuAD waiting, and 12% of WebQuestions.
- The commonest answer counts twice at most. An extraction task that mostly answers "none" would otherwise seem to have shown all its answers.

## What failed

**Letting the answers choose.** At first a cluster that shared a run's answers won over those that have no set. XQuAD then trained in WebQuestions' cluster, for one answer in common: 18 to 32% of its examples. Now the sketches choose as before, and the answers can only refuse that choice.

## A sorted stretch

Two tasks in a row whose answers both count upwards are one sorted stretch, whose parts disagree, so all 216 examples of a test waited. The test had been made to pass by shuffling its data, and has its order back.
A part is no fair sample only because it has few answers. So a part that has a declared task's labels, or 16 different answers that are at home in a cluster, now trains whatever the other parts choose.
