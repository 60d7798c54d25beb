# The headline figures before release 0.1.0

**40,000 device processes trained 118 million examples in 37 minutes**, through four faults, and no update was lost. That is 15,476 tokens a second for each server core.
A night's *data efficiency* is the examples that training in one place needs to reach its held-out loss, over the examples that it used. With 3,200 devices
on real text it is **58 to 65%** against AdamW, and 40 to 46% against the fleet's own optimizer. Our aim is 80% against AdamW.

![The full night, its losses, and the rate on up to 1,000 machines](../benchmarks/results/one-replica/full-night.png)

On the small model that ships with Fleettune, with the settings that `init` writes, unless a row says otherwise. Efficiency is against pooled AdamW, in one run each,
and `--code` nights declare their tasks. Each link leads to the raw figures and the worse runs.

**All of these figures are from before release 0.1.0, and none is of later code.** [That release's fixes](../benchmarks/results/cost-of-the-fixes.md) made a night of 320 devices 35% longer,
and its examples, steps, releases and store have since been replaced. [The journal](README.md) has what was measured of each replacement.

| | | Aim | Commit |
| --- | --- | --- | --- |
| [The full night](../benchmarks/results/one-replica/README.md#kestrels-night), closed by hand with ten devices still training | 99.7% of the examples merged, and no fault stalled a working device for 30 s. Split servers were 68% busy | 85% busy | `35646fe` |
| ... its data efficiency, extrapolated | 28 to 56% | 70% on a third of the data | |
| [Data efficiency on real text, 3,200 devices](../benchmarks/results/one-replica/README.md#real-text-with-3200-devices) | 58 to 65% | 80% | `35646fe` |
| [... the tenth night of 320 devices](../benchmarks/results/one-replica/ten-nights) | 78 to 82% | 90% | `35646fe` |
| [... SmolLM2-135M, 52,000 examples](../benchmarks/results/one-replica/smollm2) | 78% and 81% in two runs | 80% | `35646fe` |
| [1,000 machines](../benchmarks/results/one-replica/README.md#up-to-1000-machines), for two minutes and with no audit | Each keeps 75% of the rate that it has among 8. Among 128 it keeps 97% | 85% | `35646fe` |
| [Tokens for each server core, 3,200 devices](../benchmarks/results/busy-servers/README.md), timed alternately | 1.45 times our second design (1.43 to 1.73), with 120 examples a device. With 250 it was 0.67, before [a fault in admission](admission.md#a-veto-that-starved-the-servers) was mended | 1.6 | `a67c88a` |
| [Speed on SmolLM2-135M](against-flower.md#with-one-replica-18-times-on-smollm2), on four cores | 1.8 times compiled Flower with PEFT (1.77 to 1.90). On 32 cores release 0.1.0 had 0.38 times its speed, in one run each | 2.7 | `6caf75d` |
| [Random faults under load](faults.md#the-last-campaign) | 531 faults; none of 7,364 acknowledged updates was lost or doubled. Three lesser breaches: a device passed its allowance by 5%, and twice a tiny step left no trace. Earlier commits had ten more in 1,338 faults | none | `1c49a58` |
| [... the real commands on six machines](../benchmarks/results/faults/53ca0d6-machines.txt) | None of 792 updates was lost or doubled. Servers' faults stalled a device for at most 25 s, and its own full disk for 67 s | 30 s | `53ca0d6` |
| [A handheld scanner at 1B widths](light-plan.md#a-whole-night-with-one-replica), with random weights | 313 MB of memory. 549 MB on its link to train 3,000 examples, and 45 MB for the adapter | 600 MB to train | `e4f1f8d` |
