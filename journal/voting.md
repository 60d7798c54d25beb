# A few examples vote, with noise

Letting small devices train had made them say their nearest centre without noise ([bug 360](bugs/360-a-few-examples-chose-without-noise.md)). But a device that trains in its task's cluster tells its task.
So some budget must be spent. These figures are calculated, for four unanimous examples:

| Option | Right cluster | Tells one example from another |
| --- | --- | --- |
| Say nothing, as 0.1.0 did | waits for 16 examples | 59.9%, by its fingerprint |
| Any mechanism with the fingerprint's 0.5-Gaussian bound | at most 84% of two | 59.9% |
| Exponential mechanism, ε = 2 | 96.5% of three | 73% |
| **Report-noisy-max with exponential noise, ε = 2** | 98.2% of three | 82% |
| No noise | 100% | 100% |

So four examples cannot be placed well at 0.1.0's bound. The vote keeps its ε, and replaces a fingerprint that was all noise. It is still a weaker guarantee, and the manual says so.
It does not mend [bug 80](bugs/80-a-coordinator-reads-the-choice-of-a-centre.md) for larger devices: founding asks whether they have a centre's favourite label, which one example decides.

The price, in simulated fleets of 40 with declared tasks and a median of four examples, by sketches alone: 96% of devices were at home on night 3 without noise, and 77% are now.
Nearly half have under four a night. They wait, and then stay where one vote put them. Adding the labels and prompts to each vote gained one point, and was not kept.
