# Against Flower: 1.8 times, where we wanted two

Most of this measured the first design, whose cycles have been removed. [The last section](#with-one-replica-18-times-on-smollm2) has the latest comparison.

**The problem.** The bar is twice the tokens a second of [Flower at its best](flower-baseline.md) on the same 8 cores,
with all our processes counted. The tables are in [benchmarks/results/one-machine.md](../benchmarks/results/one-machine.md).

**The result is a miss:** 1.80 times compiled Flower (1.72 to 1.94), timed alternately on a quiet machine. Flower multiplies
in float32; held to that, we are at 1.54.

## From the first comparison to the second

The first gave 1.69, with the two sides on different machines. [Products of whole numbers](whole-numbers.md) and two smaller
changes then made a night 1.26 times quicker, in three alternate pairs, and I projected 2.1. That was wrong twice over.

- Timed beside us, Flower gave 34,900 tokens a second and not 32,300, while our float32 stayed where it had been. So the 1.69
  had probably flattered us.
- The night gave 63,000, where the pairs had given 66,000 (60,700 to 69,900). The workload was another, and the merge had
  since gained clipping and levelling. I did not separate the two.

| Tried | Measured, on a crowded machine | |
| --- | --- | --- |
| Weighing an update's factors in float32 | 1.9 ms to sum an update, against 3.1 | kept |
| Cutting a version's matrices on 2, 3 and 4 threads | 62, 84 and 110 ms, against 43 on one | dropped |
| 8 split servers in place of 7 | 10 to 12% of the cores idle, against 12 to 15% | within the noise of two runs |
| `load` of 1.4 | 10 to 15% idle | the same |
| `load` of 0.7 | a quarter fewer legs, and 17% idle | dropped |

**What is left.** Idle cores, 12 to 14%, would just about close the gap. Most of that is the barrier: in a cycle of 1.75 s, the
large cluster waited 0.17 s for its aggregator to take in 14 updates, and 0.15 s for the version. Training through that
gap means training on an old version, which [costs learning](cycles.md), so it was not done. Taking updates in on several
aggregators, and folding the trained factors into each step's matrices, are worth 2 to 4% each on paper. Neither is built.

**The quicker nights learnt one task less well.** Route's held-out loss was 0.018 to 0.043, against 0.004 to 0.015 in float32.
Both beat training on the pooled data. I suspected the rounding, but 20 pairs of single legs of 160 steps, on the same batches,
ended at 0.1505 in whole numbers and 0.1506 in float32. The likelier cause is the cycles: in one other pair of nights, the
narrow one gave that small cluster 11 versions and the float32 one 14, where the aim is 16. That is not confirmed.

## From the first comparison

**Ten times the devices cost 1.05 times the CPU a token, but the cores are not kept full.** At 183 µs a token, 32 cores
could merge 175,000 tokens a second, and merged 112,000. Over real links it is worse: 200 devices that take 33 s without
delays had not finished after 100 s, and a check-in waited 25 s at the median. The likely cause is the cap on a
cluster's legs, which is there to protect learning; no run without it confirmed that. `fleettune plan` is furthest out
in just these cases.

**What went wrong in measuring.**

- The script failed, after each of our nights, on a processor without bfloat16, and had been tried only on one with it.
  So our side was then timed on a second machine of the same kind, and not alternately with Flower.
- From the length of those failed commands I guessed 40,000 tokens a second. It was 54,600: starting and stopping the
  emulator takes longer than I thought.
- I took 100 s to be a generous window for the slow and silent fleet. It cut off a quarter of the normal devices, with or
  without slow ones, so their near-equal times (72.8 and 73.2 s) do not show the bar.
- Scoring ran out of time twice: at 260 s with full references, and at 80 s with a sample of 4,000.

Eager Flower's first round now trains one batch a client, since it has nothing to compile. The timed round is whole, and
counted exactly the tokens that the other systems merged.

## With one replica: 1.8 times on SmolLM2

**The aim was to lose none of [the lead of 2.7 times](one-fast-path.md#whole-nights), and we lost 22% of our rate.** Measured on a quiet Zen 3, with no shared
text and four cores for each side. `e90aad6` and `6caf75d` were timed alternately, three times each. Flower, compiled in float32, ran beside each night
on four other cores, and the sides changed places in each round. Every audit passed. [Raw figures](../benchmarks/results/fast-path/zen-3-one-replica.jsonl).

```
make bench BENCH="real real-flower --model SMOLLM2_FOLDER --seed 7731"
```

| Median and range | `e90aad6` | `6caf75d` |
| --- | --- | --- |
| Tokens a second | 658 (614 to 659) | 515 (463 to 566) |
| Flower's, beside it | 275 (245 to 291) | 283 (262 to 299) |
| **Times Flower's**, night by night | **2.39** (2.27 to 2.51) | **1.82** (1.77 to 1.90) |
| The three split servers' use of their cores | 98% | 81% |
| Their processor time for a token | 4.5 ms | 4.8 ms |
| Aggregators' share of the four cores | 5.9% | 8.0% |
| Examples in a pass | 15 | 1.9 |

`e90aad6` itself gave 2.4 here, and not the 2.7 of `7848eb4` on another day. We did not separate the machine from the commits between those two.

**Most of the loss is idle split servers.** All 98 devices were training at once, so admission had nobody to add. The likely cause is the pause between steps,
which was not timed within a night. Apart, on a crowded machine, the owner's optimizer and encoding took 0.24 to 0.31 s a step, and the weights are 19 MB each way for each worker.
One cluster has four fifths of the examples, so the others seldom fill its pause. Small passes are the lesser part: eight passes of two examples took 0.95 s
where one of sixteen took 0.88, and a lone pass of two took 0.16.
