# A model of the store's recovery

## The problem

NATS only orders the log, in memory. [What three stopped nodes do](log-segments.md) is ours, and had a property test of one step.
Faults of real processes reach two or three generations a minute, and almost never crash a node between two of its writes.

## The model

`tests/support/store_model.py` runs the real rules on disks in memory, one synced write a step. It has crashes, partitions, clocks that are wrong,
trims, restores, vouched pairs, and one bad disk at a time: empty, damaged, or any copy that it has ever been, even one from a history that was abandoned.
It checks that no confirmed entry changes, and at the end that the store recovers with no operator and every disk has everything.
Each run draws only some kinds of fault, since the rare sequences of one kind drown in a mixture.

It is a seeded search, not a proof. I did not try an exhaustive one: the faults below lie dozens of steps deep.
It assumes NATS's Raft, and has its own copy of a node's writing loop. A client's resending and the blobs are not in it.

## What it found

| | How | Mended by |
| --- | --- | --- |
| [381](bugs/381-one-damaged-entry-stopped-the-store.md): the store waits for ever | While I made the rules pure. Reproduced on real nodes | The lineage |
| A disk that had fetched an abandoned generation's entry kept it, since it was judged by the last generation that it had reached. Two nodes could then differ in one entry | Likewise. It takes one disk going back twice, and was not reproduced | The lineage |
| [382](bugs/382-a-crash-in-the-first-boot-needed-an-operator.md) | 634 of the first 1,500 runs did not recover, and 11 of 2,500 with this mended | |
| My first lineage was pruned to what each disk had entered, so a sound laggard was set aside | Among those 11 | It goes back to what each has reached |
| An old disk could outrank a sound one that had fetched part of a later generation, which was then set aside | Likewise | A disk also ranks by its last entry's generation |

**The lineage** is the list of generations behind a disk's log, each with how many entries it took over. A node used to ask a running peer for its own last entry, and compare.
That needed the peer to have it, and had a short cut that guessed. Now the gate decides from the reports, and a disk of another history fills no hole.

A diverged disk is set aside whole. Cutting it back to the shared entries would need a way to take a write back, and was not built. At first the model
excused that, by calling a node that a pair had given up the one bad disk. Once [pairs formed with no operator](log-segments.md#that-pause-reproduced) that would not do. Such a disk is
now kept until both others have caught up. With the excuse gone, the model found two more ways to wait needlessly, in 2 of 1,500 runs and in 4 of 15,000: a pair pruned the
absent node's lineage, and a damaged newest disk was not passed over beside a diverged one.

The present rules passed 12,500 runs, in which nodes entered a generation some 490,000 times.

To show that the search can find anything, the test plants six mistakes in the rules, and each must be found. At first two were not, in 1,000 runs:
an abandoned disk came back too seldom, and the check of notes was too weak. A seventh, ranking a disk without its last entry's generation, was found only
until diverged disks were kept, so that rule may now be needless.
