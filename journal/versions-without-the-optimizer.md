# Versions without the optimizer

**The problem.** A four-minute night on SmolLM2-135M wrote 49 GB. Each version had both optimizers' momentum and correlations beside it, so that a new owner took the very steps that the old one would have.

| MB, at rank 32 and cut 1 | 1B | 8B |
| --- | --- | --- |
| Weights, lead, momentum, correlations and the merge's optimizer, as in 0.1.0 | 184 | 689 |
| Settled correlations besides, every 25 steps | 47 | 175 |
| **Weights and lead** | **89** | **335** |

**The options**, in a simulated night of 41,000 Python lines and 320 steps, with failovers at 30, 60 and 90%. Halving its data costs 0.131.

| Dropped at each failover | Loss | Cost |
| --- | --- | --- |
| Nothing | 2.610 | |
| Momentum | 2.612 | 0.002 |
| Both optimizers, but for correlations 64 steps old | 2.622 | 0.013 |
| **Both optimizers** | 2.624 | 0.015 |
| And the lead | 2.637 | 0.027 |

**The choice** is the weights and the lead. The lead stays because acknowledged work is in it. We had guessed that old correlations would save most of the cost: they saved 0.002.

An owner loads from the store at each opening and close, so it keeps both optimizers' correlations in memory across those. It drops them with a new lineage, since they may hold
a revoked device's gradients, and drops momentum at every load. A lead blob now begins with its format's number. Those of 0.1.0 are read, and their optimizer state is passed over.

**Not measured:** failovers in a night of thousands of steps, where they should cost less, and a deployment whose servers are started afresh for each small night.
