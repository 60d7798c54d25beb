# Versions by a budget

## The problem

An owner published a version every 0.5 to 5 s, whatever its size. That was tuned on an adapter of 1 MB. At 1B it asks for
hundreds of MB a second. But versions cannot simply be rarer: a leg gets its receipt only once its passes are in one, so a
device that has finished its leg stands idle until the next, and in a small cluster the others then lack a quorum.

With a period T and legs of length L, devices idle for T / 2L of their time. No period suits both a pilot, where legs end
a few at a time, and a fleet, where some leg is always ending.

## What was chosen

The owner is told, and does not guess. A split server says on the bus that a leg is closing, and an aggregator that a
device has lost its server. Then ([the rules](../docs/blobs.md#how-often-versions-come)):

- The budget is a bucket that holds three versions. A full bucket is spent, since it would overflow. The rest is kept for a
  leg that waits, so in a pilot that leg usually gets its version at once.
- An eighth of the legs waiting overrides the budget. That bounds the idle share in a large cluster, and covers a night's end.
- A leg counts as waiting only once its last pass has reached the replica. A leg closes as soon as its own gradient is
  in, while its step is still open, so at first many closings cost two versions.
- After a version, the waiting legs are called at once. They had heard only with the next step.
- Once the round has closed, one version takes all the updates, where each second of stacking had made one.

## Figures

`benchmarks.store.night_bytes`, SmolLM2-135M, three tasks, real links, two split servers, everything on four cores of a
busy machine. One run each. "Outside steps" is a leg's time to open and to get its receipt, which on these cores includes much of a step of 2 to 5 s.

| 18 devices, 1,388 examples | Night, s | Written, GB | Versions | Outside steps, s: median | Longest |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 71 | 31.95 | 30 | 5.9 | 9.6 |
| Blobs as files, no optimizer in a version, and the first budget | 63 | 1.48 | 42 | 3.7 | 6.0 |
| And no version for a pass that is on its way, or for a night's first step; waiting legs are called | 64 | 1.09 | 32 | 2.7 | 4.1 |

| 42 devices, 8,061 examples | Night, s | Written, GB | Versions | Outside steps, s: median | Longest |
| --- | --- | --- | --- | --- | --- |
| 0.1.0, with 8,127 examples on 32 cores, from an earlier run | about 240 | 49 | | | |
| The budget, before waiting legs were called | 359 | 3.11 | 81 | 7.0 | 21.6 |
| The same, with legs' lengths not randomized (not kept) | 349 | 2.68 | 70 | 6.1 | 22.7 |
| As shipped | 337 | 2.76 | 72 | 4.0 | 16.6 |

So in the small night the gain is all from size: a version cost about 1 GB of writes, and now costs 35 MB. There are no fewer of them, since with
six legs a cluster every closing gets one.

**The aim of 2.5 GB is missed on four cores.** The budget alone is 2.0 GB in 337 s, and would be 1.4 GB in 240 s, so a night of that length may meet it. That is a
projection. Three copies write three times as much. **And a device can still stand idle**: one leg of fourteen is under an eighth, and waited up to 17 s when the bucket was empty.

## Where the bytes went, and the second rule

A version is 18.9 MB of weights, 19.5 of lead, and the lower layers twice, 1.3. Updates and the log are under 2%. So only the count and the lead matter.
The count follows from the legs, not from the clock: the night has about 60 steps for each cluster and 40 closings, spread over nearly half of those steps.
So a faster machine would not have met the aim, and the projection above was wrong.

The same night, on three cores, where a step takes about 5 s. One run each.

| | Night, s | Written, GB | Versions | Outside steps, s: median | Longest |
| --- | --- | --- | --- | --- | --- |
| Lengths not randomized, and a version at once for every closing (not kept) | 350 | 3.27 | 84 | 4.9 | 9.4 |
| Those lengths, two steps a version, fewer unasked ones, and the lead in twelve bits | 371 | 2.40 | 70 | 5.0 | 12.7 |
| The same, with tests running on its cores | 532 | 2.58 | 75 | 6.7 | 20.5 |
| The second row with the lead in 16 bits (projected from its versions) | | 2.72 | | | |
| **As shipped: 16 bits, and three steps a version** | 365 | 2.16 | 58 | 5.6 | 14.9 |

Of the second row's gain, the twelve bits are 12%, and the count 17%. Other work landed between the first two rows, and made 127 legs of 119, so the 6% longer night is not all the rule's.
The first row is the least that a leg can wait: the rest of its own step. **A leg may still wait two steps more**, so the trade is bounded and not ended.
In a cluster of over 16 legs, up to an eighth may still wait for the budget.

**The twelve bits were taken out again.** They are in "Let a pilot's legs share versions, and store the lead in twelve bits".
Each value erred by 0.04%, which is all that my test checked. But the audit's probe is a sum, and the promise check found it 0.25 to 0.44% off at every new owner, where 0.1% is allowed.
Ties were rounded upwards, and by my arithmetic that bias alone explains it. Unbiased rounding is the thing to try next, on many real leads: its margin would be 2.5 times at best,
and a false alarm is a wrong answer. Storing the probe to correct the lead would pass, and would leave the check checking nothing.

A version's arithmetic takes under 0.1 s at this size. Page faults cost more: packing the weights took 70 ms straight after the heap was trimmed, and 6 ms otherwise.
An owner no longer trims it while legs are asking for versions.

## Other options

- *A version at once for every closing.* Nobody waits, but the larger night has 118 closings: up to 4.3 GB, and a large fleet would publish without a pause. See the first row above.
- *Legs that end together*, by dropping the random 20% from their lengths. It saved 14% of the bytes in one run, which is within what two runs differ by.
  I feared that it would leave a pilot's servers idle between legs. But a wave of equal legs still ends over two to six steps, so it is now kept.
- *The lead in eight bits* makes a version a quarter smaller, and passed the owner's tests. But the audit holds a new owner to 0.1% of the
  acknowledged lead, and eight bits give about 0.6%. The audit was not loosened.
- *A device that begins its next leg before it has its receipt* would end the trade. It needs two legs a device in the ledger. Not built: one leg at a time is how the ledger counts each example once.
- *Legs that end at a version*: the owner says which step precedes one, and any leg past its least length closes there. Nobody would wait. Not built.
- *Moving the lead's rounding into the published weights* would allow eight bits with no loss. But the audit bounds the lead's change exactly, and would have to be told of it. Not built.

## The rules in detail

The next version comes at the first of these:

- A leg waits for its receipt, and fewer than eight others are at work.
- Three steps have been taken, and about an eighth of the legs wait. In a cluster of up to 16, one is enough.
- A leg waits, and the budget, `aggregator.version_mb_s`, has saved up for a version.
- The budget has earned three versions since the last.
- 40 s have passed, so that a failover repeats under a minute of steps.
- The round has closed, and every update is stacked.
