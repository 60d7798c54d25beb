# The merge's arithmetic

This describes what [one recipe](one-recipe.md) has replaced, and that code has been removed.

`learning.md` is about which step learns most. This is about computing it exactly, quickly and in flat memory.

## Stack, then cut

Updates' factors are stacked up to rank 256, multiplied into one dense sum a matrix, and thrown away. At a cycle's end the
sum is cut back by two passes of subspace iteration, started from the last version's rows and half as many random ones.
`benchmarks/merge.py`, one 2,048 x 2,048 matrix, updates of rank 8, cut to rank 32 from a cold start, on one core of a busy
machine:

| updates | spectrum | error / best possible | seconds | peak MiB |
| --- | --- | --- | --- | --- |
| 3,000 | 1/k | 1.0026 | 3.5 | 41 |
| 12,000 | 1/k | 1.0022 | 10.1 | 40 |
| 3,000 | 1/√k | 1.0087 | 2.5 | 40 |
| 12,000 | 1/√k | 1.0079 | 10.3 | 40 |

On the small model an update takes 4 ms to add and a cycle 77 ms to finish, on the same busy machine. The aim was 2 and 30.
Most of the finish is 168 small QR and 84 small eigen decompositions. One pass instead of two would save about a quarter; its
cost in learning was not measured, so it was not taken. At 1B the dense sums come to 4 GB a cluster (by arithmetic).

## The carry that went away

The first merge (9140201) had outer momentum. It had to survive a crash, so it was stored with each version, and to be small
it was cut to rank 32. That cost nothing in loss (rank 16: 2.326, dense: 2.326), but the audit's identity for the momentum then
held only up to what had been cut off, so its tolerance had to include that. Once the step in `learning.md` made momentum
useless, 893e025 removed it: a merge's whole state is now the last version, one blob is written instead of two, and both
identities hold to rounding. Carrying the truncation's residual, which the study of synthetic matrices recommended, gave nothing on a
transformer (2.431 with and without).

## Clipping

The usual yardstick, twice the cycle's median norm, fails in a cycle of one to three updates, and every night ends in such
cycles. The server half of the same update was made by a trusted server, in as many steps and at the same rate, so it serves
instead: an update whose device half is over three times as large, layer for layer, is scaled down until it is not. The mean
is still taken over the unclipped work; otherwise an outlier alone in its cycle would be scaled straight back up.

Two attacks turned up while writing the tests. Factors of 1e37 need a weight that float32 cannot hold, so its square root goes on
each factor in float64. And huge rows that cancel have a small product but flood the sum with rounding, so a thousandth of
the rows' own energy counts as size.

With 5% of legs sending 1,000-fold factors (batch 8, mean of three seeds; the made-up tasks stay under 0.002):

| held-out loss | genus | category | define | subject |
| --- | --- | --- | --- | --- |
| 12 cycles, clean | 2.275 | 0.601 | 3.702 | 0.874 |
| attacked | 2.304 | 0.609 | 3.711 | 0.883 |
| 60 cycles of 1 or 2 legs, clean | 2.188 | 0.534 | 3.661 | 0.859 |
| attacked | 2.221 | 0.544 | 3.678 | 0.872 |

The worst mean is 0.034 against a bar of 0.04, which is close: an update has one weight, so the attacker's honest server half
is lost with it. An attacker who stays under the clip is not stopped.

### The clip leaked

Real nights with 1,000-fold devices came out up to 0.047 worse than clean ones, while clean ones differed by up to 0.063, so they
could not tell a leak from noise. Simulated nights can: the same seed gives the same legs with and without the poison. Rise in
held-out loss over the clean night of the same seed, with 5% of legs poisoned, as the mean (and the worst) of five seeds:

| | genus | category | define | subject |
| --- | --- | --- | --- | --- |
| The whole update scaled down, as above | +0.021 (+0.038) | +0.006 (+0.018) | +0.011 (+0.020) | +0.023 (+0.033) |
| The update left out, as one with NaN is | +0.004 (+0.021) | +0.002 (+0.016) | +0.010 (+0.018) | +0.011 (+0.021) |
| Only the device's half scaled, to 3 times the server's | +0.010 (+0.025) | +0.004 (+0.012) | +0.006 (+0.012) | +0.020 (+0.031) |
| **The same, to 1.5 times** | -0.009 (+0.002) | 0.000 (+0.005) | +0.003 (+0.008) | +0.004 (+0.007) |
| Clean nights of different seeds differ by up to | 0.016 | 0.028 | 0.004 | 0.054 |

So it was both: a real leak of up to 0.02, under noise of twice that. Clipping was worse than refusing. It threw the server's half
away and kept the device's at three times the yardstick, where an honest one is about half of it and at most 1.05.

An update must have one weight, or the audit could not redo the sum. So the half is now clipped as it is unpacked, before
its probe is taken, which costs intake 0.3 ms. The limit stopped being a setting, since two aggregators that disagreed on it would
disagree on the probe. Keeping a known liar's server half gives it nothing that it could not have by staying under the limit.
