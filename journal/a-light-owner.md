# A light owner

## The problem

With [one worker for each machine](one-worker.md), every engine waits for the owner at a night's start, at each change of legs, and at the end.
`benchmarks.speed.timeline` showed a version taking 300 ms to read, under the step's lock, and 300 more to publish. The owner read the weights and the lead in float32, 76 MB at 135M, and then encoded them on one core.

## What was built

1. **Holders encode.** `Found` and `Read` carry each layer as it is stored, with its probes. The owner keeps a `Schedule`, and the bytes of the last means. Engines make the initial adapter themselves, and a split server makes only its lower layers.
   A version with no steps needs no holder and shares its parent's lead, so the draft outlives the round's close.
2. **One `Read` for each layer**, sent as a step ends, and outside the worker's turn. So the next step opens meanwhile.

SmolLM2-135M, 24 devices with 40 lines of Python each, no link delays, everything on six cores of a busy machine. Three runs of each, in turn. Times of calls are each run's mean.

| | Before | Holders encode | And by layers |
| --- | --- | --- | --- |
| The night, s | 17.0, 19.4, 17.5 | 16.8, 15.4, 16.6 | 15.7, 15.1, 15.1 |
| Before the first pass, s | 1.5, 2.7, 1.2 | 1.1, 1.0, 1.0 | 0.8, 1.0, 1.1 |
| After the last step, s | 1.8, 2.1, 1.9 | 0.7, 0.9, 0.9 | 0.7, 0.8, 0.6 |
| Idle while a snapshot holds a step, s | 0.6, 0.7, 0.7 | 0.1, 0.2, 0.1 | 0.0, 0.0, 0.0 |
| Loading, ms | 209, 515, 318, twice a night | 24, 14, 13, once | 17, 20, 16 |
| `Found`, ms | 675, 1,859, 516 | 195, 264, 225 | 197, 192, 227 |
| A snapshot, ms | 368, 355, 412 | 313, 330, 313 | 241, 282, 235 |
| Publishing, ms | 262, 272, 287 | 221, 208, 235 | 214, 226, 202 |
| Aggregators' core-seconds | 5.2, 5.8, 5.7 | 3.6, 3.2, 3.4 | 3.6, 3.6, 3.6 |
| All servers' memory, GB | 2.9, 3.1, 3.2 | 2.3, 2.3, 2.4 | 2.2, 2.1, 2.5 |

A leg's wait for its receipt hardly moved (686 ms, then 645). A later night has blobs to read: in one run, loading took 317 ms and `Found` 418. Nothing was run at 1B, or on a whole machine.

**A version is still far from its floor.** By themselves, 39 MB cross the tree in 60 ms and reach the store in 105, which is mostly TLS and sockets. Hashing a blob takes 12 ms.
To do much better, the holder's machine must write the blobs, so that they never pass through the owner.

**The audit** now gets a new replica's first probes from the holder's own memory, where it had them from the owner's copy.
The merge's momentum now lasts into a night's last version, as into any other. The second load had dropped it.

## What did not help

- I expected half the bytes to halve a read. It took as long, since each of four processes still waited for the whole, and engines now had to be free for it.
- Pieces of 1 MB in the tree, or larger HTTP/2 windows and frames: 69 and 74 ms for 29 calls at once, against 55.
- Spreading blobs over the store's nodes, in "Share out blobs that come together among the store's nodes": 68 ms against 105. But nodes count each other's writes late, and a folder took 32 blobs where its quota allows 12. It was taken out.

## Many hand-ins at once

Not mended. Eighty devices were held at a barrier, and then handed in together, on the same six cores. One run each. These were one-line trials, and were not committed.

| | Mean wait, s | Until the last, s |
| --- | --- | --- |
| As shipped | 0.89 | 1.38 |
| No stacking while updates arrive | 0.97 | 1.60 |
| Checks off the stacking thread | 0.91 | 1.72 |
| Spread over both aggregators | 0.69 | 1.44 |

I had blamed the one thread that checks and stacks. But a check is 0.5 ms and stacking 3.4, while an update costs the aggregator's event loop about 7 ms and its emulated device 8.
A loop at 7 ms needs 0.7 s for 96, so spreading them is the thing to try on a whole machine. So is a connection that the device opens while it waits for its receipt.

## Memory

A pilot of 12 devices with 28 engines, which shared six cores. One run each, in MB of PSS. The parts are from a sampler that also ran through the morning's measuring, as the report's does not.

| | `servers_peak_mb` | Sampled peak | Worker | Seven split servers | Aggregators | Store and coordinators |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4,076 | 4,063 | 2,096 | 1,292 | 302 | 373 |
| Holders encode | 2,813 | 3,748 | 2,200 | 988 | 136 | 424 |
| By layers, and only one split server reads a version that is to be measured | 2,661 | 3,694 | 2,574 | 577 | 134 | 409 |
| Engines share the blocks of their sums | 2,889, and again 2,509 | 2,974 | 1,801 | 566 | 257 | 350 |

New kernels landed before the last row, and about 170 MB of its gain is mapped files, not sums. Other deployments on the machine shared those files and the libraries, so one that is alone will show some hundreds of MB more.
The worker is now 690 MB of shared memory, about half of it sums, and 1,000 of heap: 16 for an idle engine, and up to 85 for one that has taken passes.
Sharing the blocks brought [bug 520](bugs/520-a-late-job-could-write-into-another-steps-sum.md) to light.
