# A cluster trains as one

**The problem.** Each split server had a replica of its own, and the replicas were averaged. At 40,000 devices a night was worth 42 to 57% of its
examples, and on real text at 3,200 as little as 26%. Most of the awkward rules followed from the averaging: outer momentum, weights forecast in
the ledger, a rate that had to know the night's size, and a cap on legs. So the split servers became the workers of one replica. This entry is
about how they sum and step. [The recipe](one-recipe.md) has the optimizer, and [admission](admission.md) who trains when.

## Who holds the weights

| | For | Against |
| --- | --- | --- |
| Every worker, after an all-reduce | No single owner | Each runs the optimizer, which costs about as much as a worker's share of a step. Unlike processors round differently, so copies drift. A joiner must copy weights and optimizer from a peer. |
| One split server | It may have a GPU | Its thread is 90% busy with passes, so every step queues there. Rented servers leave. It reads no ledger. |
| **The aggregator that owns the cluster** | It has a term in the ledger already, knows which legs are where, and publishes the versions | The optimizer runs on a CPU, on the path of every step |

Only the third was built. It made workers stateless, and removed a record, a kind of blob and the adoption of versions: a version *is* the
replica's mean. The price is that a lost owner loses the optimizer's state and a second or two of steps for the whole cluster.

## An existing collective first

`benchmarks/speed/collectives.py`, as of 82db1b2, sums the small model's gradient over 16 processes, and then pauses one. [Measured](../benchmarks/results/one-replica/collectives.jsonl) once, on a busy machine:

| | A sum | A worker's memory | After the pause |
| --- | --- | --- | --- |
| Gloo's all-reduce | 27 ms | 288 MB | Every later sum fails, for all. The group must be formed again. |
| A tree of gRPC calls | 41 ms, which also sends the weights out | 141 MB | Two sums take 2 s, and then they go on at 75 ms without it |

Gloo is quicker. But its membership is fixed, where ours changes with nearly every leg on a slow lane, and this build of it has no TLS. The tree is about a hundred
lines on the gRPC that servers have anyway. A step carries the list of workers below its callee, so there is no membership protocol at all.

## A pass that was answered and then lost

A device has its gradient before its worker's sum reaches the owner, and that sum may be lost with any worker above it. Three ways were weighed.
Holding the device's reply until the step commits adds the whole tree to every pass. Ending the leg is simple, but a lost owner would then send
thousands of devices to hand in and check in at once. **So each step tells the worker how many of each leg's passes the replica has**, and a device that is ahead is sent back.
That is one comparison, and it serves alike for a lost worker, a lost branch and a lost owner.

## Long legs, and a lost server

Legs were short because a lost server voided them whole: 60 s and more for a device, at 40,000. Now each gradient comes with a receipt for the passes
that are stored, and the device hands that in. So legs can be long, which cut the check-ins, records and updates of a night several times over.

## Slow devices

Promise 3 forbids applying a late gradient to later weights. A slow lane therefore takes one step from a copy of the weights, and its change is
merged. Lanes are relative to the cluster's usual device, so a task that only slow devices do has no slow lane. The median of the legs in flight
would have been the obvious yardstick, and is wrong: a slow device stays ten times as long, so 11% of the devices are half of the legs. The owner
takes the lower third of the devices that it has seen.

## One cut

Devices with more memory used to run more layers. With one replica those layers would be trained in two places, and passes of different cuts cannot share a
product. Now `recipe.cut` is one number for a deployment, and memory buys rank instead: at 1B, 94% of devices had rank 4, and now a scanner has 8 and a tablet 32.
It costs the servers the layers that tablets and boxes used to run for them.

## One device's pull

The bound on an update used to grow with the version, so ten legs took a loss from 0.001 to 8.9. Now a pass is scaled to at most a constant, and an update to a size set by its
examples. That still leaves the night: a device may claim endless examples, or abandon leg after leg. A cap on examples would leave an honest
large device unmerged. **So the ledger counts each device's weighted examples, handed in or not, against four times its cluster's median device**, and a leg's weight spreads
what is left of that over what the device has left. The limit of eight abandoned legs went with it.

## What it is worth

On the running system, real text at 3,200 devices went from 36 to 49% of its examples to [58 to 65%](../benchmarks/results/one-replica/README.md), and the tenth night to about 80%.
At 40,000 devices it learns about as much from its examples as the second design did, at nearly twice the rate for each core: see [the full night](full-night.md).
A small fleet on a real model [lost a fifth of its speed](against-flower.md). The two designs were not run side by side on one seed at those sizes.

## Wrong guesses

- I sized a device's passes by what it had left, against its cluster's whole night. They dwindled to one example, and a night of 500 devices slowed to a sixth. They are now sized by its whole night.
- I ranked waiting devices by examples left. Small slow devices then started last, with tiny passes, and took 110 s of a 296 s night. They are now ranked by passes, and slow ones join twelve.
- A replica's number was to be unique, but three clusters begin at one place in the ledger. The audit caught it on the first run.

## The rules of a step in detail

An engine that dies or is paused is replaced. So is one that waits, as on a GPU that hangs, for 15 s, or spins for 15 s beyond what the largest matrix or attention could take a slow core.

There is a holder for each 4 MiB of weights, while there are workers and layers enough. The owner reads the weights only for a version.

- **Promise 3.** A prediction's stamp names the replica and its step. A gradient that comes after that step's deadline, or after the weights have changed, is
  refused, and the device sends the same activations again.
- **A step moves the weights by exactly the passes that it names.** A server that does not answer within seconds is left out, and so is a sum with any pass that the owner has not heard of.
  Those devices are sent back to take their passes again.
- **A step may take as long as it needs.** Its owner meanwhile calls the roll of its legs, which keeps their slots.
- **Two owners**, as after a partition, cannot share a leg: workers answer only the later replica, and the ledger takes
  versions only from it.
- **Slow devices** would hold up every step, so they have **lanes** of their own. A slow lane is a replica of its own: it copies the weights
  and the optimizer, takes one step, and its change is merged between two steps of the others. The ledger names the step that it began
  from, which is at most 2,048 old. A device is slow if its gradients take three
  times as long as is usual in its cluster, or over 21 s, or if, pass after pass, it is among the last eighth and well behind all the rest. Nothing else decides that.

An owner that cannot store its versions stops stepping, so its legs end and their devices try elsewhere.
