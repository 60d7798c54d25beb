# A light plan for weak devices

**The problem.** At 1B a scanner's night [cost its link 1,460 MB](real-size.md) in int8, and slow devices kept a night
open long after the others had finished.

**The choice.** A device of one layer that is slow, or whose link would carry over 200 KB for an example, gets
[the light plan](../docs/architecture.md#plans). Its tensors travel in four bits, and on most steps it skips its own backward pass, so no
gradient comes down for them. Every example still trains the server half.

| A scanner's night at 1B, from 256 examples on a real process | up | down | peak memory |
| --- | --- | --- | --- |
| Before columns were standardized | 323 MB | 237 MB | 303 MB |
| Now, with trials of other clusters' adapters turned off | 325 MB | 237 MB | 299 MB |
| Now, as the benchmark runs by default (two runs) | 516 and 580 MB | 651 and 789 MB | 301 and 313 MB |

The last row scales everything by 3,000 / 256, and so counts [a trial](clustering.md) twelve times. The trial itself cost 52 and 69 MB. About 100
devices of each cluster may be asked for one, at most once a leg. **Those devices miss the aim of 600 MB**, and the others meet it.

A slow scanner would then finish 35% of its examples in a night (projected). On the test model, the fleet had merged 97.7% of its
examples after 290 s, against 94.4% without the plan (one run each, whose raw files were not kept). The raw lines are in [`scanner-at-1b.jsonl`](../benchmarks/results/learning/scanner-at-1b.jsonl).

## Four bits nearly ruined a real model

The test model did not mind four bits. SmolLM2 did. Held-out loss after 21,412 lines of Python, [one run each](../benchmarks/results/learning/nights-while-tuning.jsonl), with every scanner on the plan:

| | every backward pass | most skipped |
| --- | --- | --- |
| int8 | 2.432 | 2.438 |
| int4 | 2.470 | 2.608 |
| int4, after standardizing each column | not run | **2.409** |

We first blamed the skipping. But a real model's activations have a few columns that are far larger than the rest, and these used up the
sixteen levels. A device now sends each column's mean and spread with the step, and rounds what is left. These are single runs,
so read the last row as no worse than int8. Nothing is known of the quality at 1B.
