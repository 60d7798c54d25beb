# Evaluation sets that see one label, in seconds

**The problem.** In a pilot on banking77, wrong labels took one intent from 15 of 40 right to 0. The mean rose, and the night was released. The verdict on 417 examples
took 17 minutes on one coordinator core, in silence.

All figures are for SmolLM2-135M on three cores of an AMD EPYC whose other cores were overloaded, from one run. The data are banking77 (PolyAI) and DialogSum.

## Marking

ROUGE needs the model's own answer, which the old pass did not give. Processor time for one example, in ms:

| | A label, 21 tokens | A summary, 236 tokens |
| --- | --- | --- |
| 0.1.0: the loss, one example at a time, float32 | 197 | 802 |
| In groups, as a prefix tree | 79 | 754 |
| And in int8, as training is | 13 | 132 |
| 0.1.0's `ask`, which runs the whole text again for each token (one example, writing only) | 549 | 6,542 |
| The loss and an answer of the right length, on kept keys and values, float32 | 155 | 1,393 |
| **The same in int8** | **33** | **319** |

Int8 moved the mean loss by 0.1 and 0.5%. The pass that gives the loss also shows where the model first departs from the right answer, so a right label costs no writing.
The C attention kernel works on 32 queries at once, and would waste 31 on a written token, so writing attends in numpy. That is now a quarter of the time.
Groups of 8,192 tokens in place of 3,072 gained 8%, and were not taken: they need more memory, and share out less evenly.

Through the real commands, 417 labels took 4 to 6 s a night, and 13 s with the base model. 417 summaries took 88 and 158 s, or 213 and 385 s of the split servers' processor time.
On eight cores, beside other work, labels took 12, 6 and 3 s on three nights, and summaries 79, 39 and 33 s. With one of the three servers killed and another stopped just after the start, the summaries took 83 s: the supervisor restarted the first.

## Where it runs

| Option | |
| --- | --- |
| The coordinator acts as a device, by `Evaluate` and `Predict` | It would run a layer and the head for every server, and a written token would be a round trip with no kept keys |
| A call on the split servers' peer port | Coordinators do not dial that port, so a firewall could stall an upgraded deployment's verdicts |
| **Jobs on the bus, repeated each second** | Every server has that connection. A repeat is also the check that the server lives |

A deployment may have no split server by day, so the coordinator runs the same code when none answers. Marking on a GPU is not built.

The operator's metric was first to be an option of `evaluation-set`, kept with the set. Any server can write to the store, a lent one too, and could then have named
a function for the coordinator to call. So it is a setting.

## When a label has collapsed

Ten sound nights of 900 examples over all 77 labels, and an eleventh on which 30 examples gave one intent another's label. The set was the 3,080 test examples, and 20 draws of a part of it.
Accuracy rose from 56 to 90%. On the bad night it fell by 0.8 points, and the label from 38 of 40 to 1.

| Sound nights held, with so many examples of each label | 10 | 20 | 40 |
| --- | --- | --- | --- |
| A sign test on each label at 5% | 41 of 180 | 124 of 180 | 9 of 9 |
| That level shared among the labels, against each label's best night | 0 | 7 | 4 |
| And at most half of the right answers left | 0 | 7 | 1 |
| **And at most a quarter** | **0** | **0** | **0** |
| The bad night, caught by any of the last three | 5 of 20 | 20 of 20 | 1 of 1 |

The wrong guess was that a correction for many labels would be enough. Sound nights truly move single labels, once from 39 of 40 to 19, so a test alone holds more nights
the larger the set is. The quarter was fixed before this run, and the draws share their nine pairs of nights. With five examples of each label, the rule never fires.

In a second run, of 11 labels and 417 examples, both sound nights were released, and the bad one was held for a label that fell from 36 of 40 to 0.
