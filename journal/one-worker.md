# One worker for each machine

## The problem

SmolLM2-135M, 96 devices with 96 lines of Python each, no link delays, 32 quiet EPYC cores, three runs of each in turn:

| | Tokens a second | Split servers busy | Their core-seconds | Held-out loss |
| --- | --- | --- | --- | --- |
| 82db1b2 | 1,020, 1,162, 1,276 | 29 to 31% | 1,930 to 2,157 | 2.372 to 2.375 |
| dfd5db38, with the four new designs | 837, 1,071, 1,055 | 28 to 29% | 2,067 to 2,446 | 2.370 to 2.373 |

The workload is `--code --tasks python=1 --declare --devices 96 --examples 96 --no-links --slow 0 --silent 0 --drift 0 --broken 0 --heldout 1000 --seed 7`.
Each step sends all the weights to every core and a whole gradient back, and then one core runs the optimizer. The second row is slower for its tail of rehearsal, which has [since been shortened](latecomers.md).

## The options

Only the last was built. The others were turned down by reasoning, not by measurement.

| | Against it |
| --- | --- |
| Today's split servers, sharing memory | A leg is tied to a core, so 96 passes of uneven length fall unevenly on 28. Each process keeps its 100 MB of libraries |
| One process, a thread for each core | A product is some 2,500 calls into C, and each hands over the interpreter's lock |
| One process whose kernels share each product | Barriers suffer when devices run on the same cores, it needs a thread pool in C, and one fault ends the whole machine |
| Split servers that each have a few engines | Any server's death loses a shard, and a GPU cannot have several front ends |
| **Split servers as front ends, one head, and forked engines** | One more hop for each pass |

## How it works

The first split server on a machine starts the worker, and the others find it at a Unix socket. The worker has no network, so names, ports, keys and proxies stay as they were.
Its head deals a step's passes out evenly. Each engine adds to a sum of its own in shared memory, and then steps and packs one layer.

The owner still decides which passes make a step, since quorums and lanes need the ledger. It sends only small orders: `Step`, `Collect`, `Apply`. All of a step that is the same for every layer is four values.
Between machines each *holder* collects and steps some layers, along the existing tree. A collective library was [tried before](one-replica.md#an-existing-collective-first), and fails for all when one member pauses.

- **A sum counts only if the owner has heard of every pass in it.** Taking the worker's word instead would count the passes of a dead split server, whose devices never had their gradients.
- **A paused engine is killed**, since it could wake in the middle of a write. A step writes beside the old weights, so another engine can take it again.
- **A lost holder costs the steps since the last version**, as a lost owner does. That is worse than a lost split server was, which cost one step.

## First runs

One run each, of the same workload with seed 5, on a machine with three times as many busy processes as cores. They say little of a quiet one.

| | The night | Tokens a second | Split core-seconds | All servers' memory (PSS) |
| --- | --- | --- | --- | --- |
| The worker, with the old engine | 82 s | 2,600 | 528 | 9.3 GB |
| ... with factors packed once, and no pass's gradient formed apart | 55 s | 3,850 | 449 | 6.6 GB |

In the second, a full step took about 600 ms for its passes, 5 ms to collect and 50 ms to apply. The first step took 2.3 s, the first change of legs 1.5 s, and the last tenth of the night had under a third of the devices.
The audit held there, on SmolLM2 over three workers, and on a small night in which engines and a worker were killed and paused.

## What its tests found

`tests/split/test_worker.py` steps real workers beside a twin in one process that takes PEFT's gradients. With one engine, three, two workers or two holders, the weights' change agrees within 0.1%.
So it does with an engine killed or paused in any phase of the first step. One lost in a later `Apply` resets that layer's optimizer, so there the twin would differ.
The first run was 5% off everywhere. Muon was suspected of amplifying rounding, but a gradient that is off by 1e-5 moves a step by only 1e-4: the test had left the int8 kernels on.

- **A draining worker left with unread steps.** Its last split server now waits until the owner has read the layers, or for 40 s after the last step, by when a live owner has. Waiting for the owner's word instead would hang a whole shutdown.
- **Sums and shards were outside the budget.** Graphs now give way to them. The old server also refused a cluster that did not fit. A holder cannot, since nobody else has its layers, so many clusters on few cores can still pass the budget.
- **A slow lane's weights stayed** for as long as its cluster trained. The owner now sends `Drop`. A timer would have had to outlast the slowest step.
- **An idle owner kept its last snapshot**, and a slow lane that stepped first forked before there were holders. Tests from before the worker caught both, once they ran.

## Known gaps

- A GPU engine copies its sum to the host after every product, and runs the optimizer on its one core. [Both are mended](gpu-on-the-worker.md).
- A cluster's holders are chosen once for each replica, and its legs are not kept to few machines.
- No step can be applied while a snapshot is read, which has [since been shortened](a-light-owner.md).
