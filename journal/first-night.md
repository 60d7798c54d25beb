# The first night

The design measured here has been replaced: see [one replica](one-replica.md).

The tag `first-night` is commit `3515458`, the first that takes a fleet through whole nights. Later versions are measured
against it. Its arithmetic is plain numpy and its devices use the grpcio client.

Measured once, on 12 cores of a crowded machine:

```
fleettune workload monday --devices 300 --examples 200 --nights 2 --seed 11 --window 300
fleettune emulate monday --out run
```

| | Night 1 | Night 2 | The bar |
| --- | --- | --- | --- |
| Normal devices merged in full | 100% | 100% | 99% |
| Slow devices merged in part | 100% | 100% | 95% |
| Examples merged | 99.0% | 98.4% | 90% |
| Devices in their task's cluster | 100% | 100% | 95% |
| Versions | 36 | 24 | |
| Seconds (the window ended both) | 291 | 296 | |
| Tokens merged a second | 10,857 | 10,844 | |
| ... for each server core | 1,072 | 1,049 | |
| ... for each core, devices' included | 905 | 904 | |

Each task's held-out loss was below that of training with the prompts shuffled (in brackets, trained on 3,000 examples):

| | chat | damage | route |
| --- | --- | --- | --- |
| Night 1 | 0.118 (0.464) | 0.322 (0.502) | 0.432 (0.656) |
| Night 2 | 0.233 (0.465) | 0.067 (0.502) | 0.150 (0.648) |

The audit was clean: 2,009 updates acknowledged, and each in exactly one version.

**What it showed.** Nearly every device was seated at once (207 and 242 of 300), so steps took 2.3 s and a cluster had
only about ten versions. And the last 100 s of each night were a few slow scanners alone. [Cycles](cycles.md) follows both up.
