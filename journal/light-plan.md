# A light plan for weak devices

**The problem.** At 1B a scanner's night [cost its link 1,460 MB](real-size.md) in int8, and slow devices kept a night
open long after the others had finished.

**The choice.** A device of one layer that is slow, or whose link would carry over 200 KB for an example, gets
[the light plan](../docs/architecture.md#plans). Its tensors travel in four bits, and on most steps it skips its own backward pass, so no
gradient comes down for them. Every example still trains the server half.

| A scanner's night at 1B, from 256 examples on a real process | up | down | peak memory |
| --- | --- | --- | --- |
| Before columns were standardized | 323 MB | 237 MB | 303 MB |
| `c485d0d`, with trials of other clusters' adapters turned off | 325 MB | 237 MB | 299 MB |
| Then, as the benchmark ran by default (two runs) | 516 and 580 MB | 651 and 789 MB | 301 and 313 MB |

The last row scales everything by 3,000 / 256, and so counts [a trial](clustering.md) twelve times. The trial itself cost 52 and 69 MB,
so the devices that were asked for one missed the aim of 600 MB. Trials have since been removed.

A slow scanner would then finish 35% of its examples in a night (projected). On the test model, the fleet had merged 97.7% of its
examples after 290 s, against 94.4% without the plan (one run each, whose raw files were not kept). The raw lines are in [`scanner-at-1b.jsonl`](../benchmarks/results/learning/scanner-at-1b.jsonl).

## A whole night, with one replica

Measured once on `e4f1f8d`, with nothing scaled: `python -m benchmarks.speed.real_size FOLDER --examples 3008`, of which 8 are held back.

| A scanner at 1B widths | MB |
| --- | --- |
| Training 3,000 examples, in six legs | **549**: 324 up and 225 down |
| Fetching one released adapter | 45 |
| Peak memory, with full passes | 313 |

**Training meets the aim of 600 MB**, and with the morning's adapter it is 594. Three things come on top. The base model's layers are fetched once.
A scanner that follows two tasks fetches two adapters. And about 256 devices of a cluster measure the night's version, which this one did not:
by the tensors' sizes that is 22 MB on a first night and 43 MB from the fourth (projected), so those devices pass 600 in all.

A first run gave 1,082 MB, since the benchmark scaled the adapter's fetch twelve times along with the training. It now counts the two apart.
Both runs had two cores of a crowded machine. In the round that finds the peak memory, the three devices abandoned 3 legs in one run and 18 in the other; why was not recorded.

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
