# What a fingerprint is made of

The first fingerprint was hashed counts of words. No weight of the model entered it, the ledger kept it for ever, and a name used
once in 64 answers was told from a decoy 94 to 98% of the time. (Its journal is this file at `f504c53`.) The new one had to be the
model's gradient, in 1 KB, for under 2% of a scanner's night, and to give one word away at most 60% of the time. Figures are measured
unless they say otherwise.

## The arithmetic came first

60% is Gaussian differential privacy with mu = 0.5. If each example is a unit vector, replacing one moves the sum by 2, so the
noise is 4 on **every value**, whatever their number. Twenty examples of two tasks whose means are 0.5 apart then differ by 2.5
standard deviations. Three things follow.

- What counts is how far apart two tasks' mean *unit* vectors are. A richer gradient spends its length on what is peculiar to one example.
- Noise must never be drawn twice for one example. The old fingerprint slid a window before every leg. With fresh noise each night
  for 30 nights, the attack is right nine times in ten (projected; a test shows that it passes 70%).
- So there is no budget for following a device's drift, or for placing a small device well.

Hence one noised fingerprint for up to 512 examples, from which the centres are found, and **the device picks its centre itself**,
without noise. (Since then it has gained a hash of the answer: see [founding a cluster](founding.md).) On real text with 40 examples a device, that put 91% of devices at a centre of their task against 83% by their
fingerprints; with a twin task, 97% against 89%; with 40% drifting, 99% against 89%. The price is that the choice is outside
the guarantee, so a device with under 16 examples makes none.

I considered protecting a word and not an example, which needs less noise. It fails for a surname of two words and for scripts
without spaces. Sampling one example in five with no noise also gives 60%, and gives that fifth away entirely.

## Seventeen candidates

`benchmarks/clusters/trial.py` (commit `a4804a0`), on 11 tasks with 6 depots each that differ in topic, labels, names and style. A
noised device is placed at the nearest mean of the other depots. Each cell is the share placed rightly with 20 examples, and with 96.
[The small model's table](../benchmarks/results/clusters/gradient-trial.md) and
[SmolLM2's](../benchmarks/results/clusters/gradient-trial-smollm2.md) have every row.

| Gradient, normalized for each example | small model | centred on the fleet | the fleet's top 16 directions | whitened | SmolLM2 | SmolLM2, top 16 |
| --- | --- | --- | --- | --- | --- | --- |
| First layer's weights | 39, 82 | 41, 82 | 58, 84 | 28, 79 | 29, 65 | 49, 69 |
| Middle layer's weights | 49, 87 | 50, 88 | 54, 84 | 28, 79 | 49, 93 | 78, 91 |
| Middle layer's bias | 47, 87 | 51, 88 | 59, 87 | 30, 80 | 57, 95 | 81, 94 |
| Last layer's weights | 44, 82 | 46, 82 | 65, 84 | 29, 79 | 53, 92 | 75, 91 |
| Head's weights | 49, 84 | 50, 83 | 66, 82 | 29, 81 | 55, 90 | 75, 91 |
| Head, fed by the device's one layer | 52, 84 | 55, 84 | 67, 86 | 36, 80 | 51, 88 | 71, 91 |
| **No layers: the answer's rows** | 48, 85 | 62, 86 | 64, 85 | 39, 80 | 46, 88 | 58, 85 |
| No model: hashed answer tokens | 45, 82 | 50, 82 | 62, 82 | 33, 78 | 48, 81 | 65, 86 |

- On the small model, going through the layers buys nothing. **On SmolLM2 the middle layer is better**, by 7 points at 96 examples.
  But it costs a whole step through a split server for each example, so 2% of a night is 60 examples, where the layerless one has 512.
  Nor could a device repeat it before every leg to choose its centre.
- Whitening was my best guess and the worst result: it lifts exactly the directions in which one example is peculiar.
- The fleet's top directions help most, but the fleet would have to learn them through the noise first. Not built.
- Lengths alone place only 40, 63, but are the one thing that depots hardly change. So they are added, and are no gradient.

A sketch takes 1.3 ms for an example of 50 tokens at the shape of a 1B model. That is 10 MFLOP beside
12 GFLOP for training one layer. Sketching each example once, and 64 before each leg of 256, is 0.1% of a scanner's arithmetic, and
1.6 ms against the 2.5 s that a scanner is taken to spend on an example (projected).

## Twins

Tasks with the same prompts and the same answers differ only in the outer product of the two, and that is faint.

- Uncentred, it is ruled by a depot's own names. Centring on the device's true means would let one example move all the others.
- Differences within pairs of examples are safe, but halve the signal: twins were 2.8 deviations apart at 200 examples.
- **Centring on the noised means**, which cost nothing more, doubled that. It adds noise of its own, different on each device, which I
  first ignored: one task became 9 to 16 twins. It is now measured from each fingerprint.
- A device with few examples cannot show its pairing, so it spends nine tenths of its budget on form; one with 320, a fifth.

Kestrel's twin is found at 200 examples a device in 3 or 4 fleets of 4 on 13% of the devices, and always at equal size. Twins
of real text are 0.04 apart and are not found by their pairing.

## The attack

`fleettune leakage` knows every other example, picks the two words that lie furthest apart as a whole answer, reads 30 nights of a
real device's fingerprints, and makes the likelihood ratio test. In 4,000 trials it was right **58.2%** of the time with one example and
**58.8%** with 20, give or take 1.6, and always without the noise. The bound is 59.9%.

To delete a fingerprint from a log, its archive and its backups is hard, and never to write it is easy. A device sends it with every
check-in, so the coordinators need only memory. The dashboard's map lost each device's own place by this.
