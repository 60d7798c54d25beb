# Differential privacy for each example

## The problem

An adapter [gives back secrets](planted-secrets.md), and its loss tells what it has seen once. Replacing secrets helps only where they have a pattern, and proves nothing.
Noise in a step's sum is the easy part. An example also reached the weights by the devices' layers, the usual answer's length, epochs, rehearsal, retaken passes, `retrain`, restores, clones,
the choice of a cluster and the vote on a release. [A table below](#each-way-to-the-weights) says how each is closed. None is accounted for by arithmetic, so the accountant is one Gaussian's.

## Choices made by reasoning

| Chosen | Against the other way |
| --- | --- |
| ε is one of the ledger's terms | If it could change from night to night, each version would need a history of ε, and a server without the setting would step with no noise |
| A pass is one example | Bounding a pass of 16 needs four times the noise, and one example's length would move others between passes. Bounding each example within a pass would be quicker, but needs both engines changed, no shared prefixes, and four-bit columns for each example |
| The guarantee is of versions | To cover the live weights too, no pass could be taken again, and each failover would lose up to a minute of the fleet's examples |
| Devices' layers are frozen | They would need a second mechanism, and a share of ε |
| No votes and no fingerprints | A held-back example decides a verdict without noise, and one example can move a whole run to another cluster |
| One buffer of earlier noise | It fits where the momentum was, which workers already zero whenever they must. The best factorization would leave less noise: see below |

The noise in the last weights, in multiples of one Gaussian mechanism's (computed):

| Steps | 200 | 1,000 | 3,000 | 20,000 |
| --- | --- | --- | --- | --- |
| Independent | 14 | 32 | 55 | 141 |
| One buffer, fitted to that night | 3.0 | 4.0 | 4.8 | 6.6 |
| The square-root factor, which needs every earlier step's noise | 2.8 | 3.3 | 3.6 | 4.2 |

The buffer that ships is fitted to 3,000 steps. A night of many more has more noise than the table's, which was not measured.

## Each way to the weights

| A way to the weights | With `privacy.epsilon` |
| --- | --- |
| The sum | A pass is one example (`recipe.batch = 1`). The noise comes from OpenSSL's generator, and is only ever in a worker's memory. |
| A step's length and weights | They go by counts alone. A step is taken even if its sum is zero. |
| A lost engine, a new holder or owner | It begins an independent series of noise. |
| The devices' layers | They are frozen, and updates are empty. |
| Epochs, rehearsal, `retrain` | Refused. With nobody to rehearse, a cluster's last two devices, or 2%, find [no company](../docs/learning.md#company) and keep the rest for the next round. |
| A leg that is cut off | The ledger gives no other until the device has heard of its stored passes, and then stores no more of them. The device replays those without weight, or parks them. |
| A wiped, old or cloned disk | It parks all that waits on it, since another may have begun on that. If a file is unreadable then, or the folder empty, that is parked when it is first read. |
| A restore | Devices park what it undid. `fleettune queue drop` settles parked examples. |
| A later rebase | Devices keep their places, so the new adapters learn only from new examples. |
| The choice of a cluster | Devices send no fingerprints, and no task is discovered. With several clusters, examples must name [their task](../docs/clusters.md). |
| Devices' votes on a release | There are none (`coordinator.held_back = 0`). **Give each task [an evaluation set](../docs/evaluation.md)**, or every version is released. |

## The optimizer

All are single simulated runs on the small model at ε = 4, scored on half of banking77's test set, which also chose the constants. "×10" is 10,000 examples with a tenth of the noise.
That stands well for a real night: it gave 17.0% and a loss of 1.04, and 100,000 examples through real servers 16.4% and 1.06. At ×100 the few steps bind: 67%, against 72% for 100,000 at ×10.

| One change at a time | % right, or (loss) |
| --- | --- |
| `NOISE_RATE` 2, 4, 8, **16**, 32, at ×10 | (2.62), (2.04), (1.32), **(1.00)**, (1.05) |
| `STEP_RATE` 300, 1,000, **3,000**, 5,000, 10,000, at ×1,000 and steps of 64 | 3, 17, **44**, 57, 0 |
| Independent noise at the better of two rates, and **correlated**, at ×100 | 54, **67** |
| `ERROR_GAIN` 1 and **8**, at ×100 | 62, **67** |
| `AGE_POWER` 0 and **0.75**, after twelve nights at ×10 | 47 and falling, **71** |
| The `a` factors frozen, and **trained**, at ×10 | 15, **18** |
| Muon on the noisy sum, with steps of 64, at ×10, ×100 and ×1,000 | 14, 65, 80 |
| **Plain descent**, with steps of 16 | **17, 67, 70** |

Muon's last figure stands for steps of 64,000 examples, which no fleet takes. In smaller steps nearly all of a sum is noise, and a direction that is not linear in it keeps later steps from taking it back.
Plain descent reached 86% when it had the 10,000 steps that so large a night does have (160,000 examples at ×240). On SmolLM2 only `NOISE_RATE` was tried, from 4 to 20, and higher was better each time.
Nothing wider was run. The noise takes 4 ns a value on one core.

## The attack

`fleettune workload W --easy --devices 32 --examples 120 --tasks chat=1`, with no links, slow or silent devices, then `fleettune leakage adapter W --secrets 200 --repeats 1 --repeats 10`, with `coordinator.quorum=1`.
So small a night at ε = 4 learns too little to give anything back, which would prove nothing. The command therefore also asks which of two secrets is likelier, which is the game that the guarantee bounds.
At ε = 100 the adapter copied 68 of 200 numbers from prompts (188 without noise), and still gave back none. An attack can only refute: the tests also invert the noise's matrix, and measure the noise in real workers' weights.

With [planted numbers](../docs/privacy.md#measure-it), 200 at each rate among 6,000 examples, measured on the small model:

| | Seen once: told from a decoy | Seen ten times: told | Given back |
| --- | --- | --- | --- |
| Without noise | 84% | 100% | 167 |
| ε = 100 | 55% | 59% | 0 |
| ε = 4 | 48% | 52% | 0 |

Chance is 50%, give or take 7.

Two nights of 24 devices had an engine, a worker, split servers, aggregators and a coordinator killed, paused or cut off, and each device noted the hash of every example that it sent.
Of 6,684 passes begun, versions held 5,893, each of a different example. But only 85% of the examples were merged, mostly since the two largest devices were left without company.

## Wrong guesses

- That the noise should move a value about as far as Muon's step does. Eight times as far is best.
- That leaving an example out changes only its own part of the sum. In int8 it moves the others' rows, and so their rounding: seven others changed by a length of 0.13 on SmolLM2.
  Another text of the same length changes them by not one bit. That is one reason why lengths are outside the guarantee. It was not tested on a GPU.
- That a lower rank would do better for having less noise. At one low rate, ranks 4, 8 and 32 gave losses of 3.27, 3.12 and 2.62.

## A second reading

By a model that wrote none of it. The arithmetic held. The rule that an example is trained once did not: see bugs [450](bugs/450-a-protected-example-was-trained-twice.md) and [451](bugs/451-nights-without-noise-that-nobody-chose.md).

- **Another text of the same length** changes no other example's part by a bit, and each part has a length within 5e-6 of 1. That was measured with eight random examples in all three codecs: on the small model, on SmolLM2-135M,
  and in the GPU's half in bfloat16, run on a processor. The test had covered only the small model's way of summing, which no real model takes, and had not bounded the second text's part. It now does both.
- **Rounding is not always within the 1%.** A sum that goes to another machine is rounded by 4e-5 to 6e-5 of its length. Two neighbours' roundings could add up to 0.02 at a length of about 170, but only if they lay along the examples' difference. The manual states it.
- **`privacy.replace`** draws its made-up secrets from a hash of all earlier lines, so one example changes later ones' text. Their distribution stays the same for anyone without the device's key.
- Read, and found sound: a new series of noise at each founding and lost engine, one series for all lanes, holders that heard different workers, retaken passes, and servers with other terms.
