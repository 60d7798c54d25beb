# How many clusters there are

Twelve depots of one task and twelve tasks are both twelve tight clumps, so no index of shape alone (silhouette, gap)
can choose between them, and none can answer "one". A fixed cosine fails too: see the table in `fingerprint.md`. All
figures are measured.

## The rule

Cut a group in two if the sides are further apart than `least + 1.5 x spread`, and go on with each side. The spread is
how far a typical member strays from its side, so the bar is low for templates and rises with the variety of real text.
Distances use only products of different devices, which hold no sampling noise on average, and are reduced by what a
search could find by luck in groups of that size. Twin tasks get a second test, on which words go with which.

The rule is not free of constants. The bar has a least (0.3) and a most (0.55), chosen on trial fleets drawn from 14
real-text tasks and templated ones with awkward depots (capitals, own names, own phrasing, long boilerplate). They lie
on a plateau: of 576 fleets, a least of 0.25 passed 551 and 0.3 passed 554.

What I got wrong on the way:

- The first bound on luck ignored the sketch's width. It split one-task fleets of 12 devices (8 of 56) and missed real
  differences. Scaling it by `sqrt(log(e n / m) / (m x width))`, for m devices picked from n, took 212 of 248 to 232.
- Counting the prompts' words as evidence split depots, and found no further task.
- With 2% of fingerprints made of random bytes, a task with 0.3% of 40,000 devices was missed. Fingerprints that
  resemble no other are now left out first, and it is found.
- Rewriting centres whenever they shifted by 0.01 put a record in the ledger every few seconds on real text. It is 0.03.

## Holding still

Each regrouping starts from the clusters that exist: it divides each one's devices, then joins pieces that do the same
work. Clusters part at a separation of 1 and rejoin below 0.7. One whose devices are away keeps its centre and is not
ended, unless more than 32 are wanted. Founding takes two devices (three from 300), so a task with one device gets no
cluster, and two conspirators can found one. Above 5,000 devices it looks at a sample.

## Results

`benchmarks/clustering.py`, three fresh seeds (932857 on), 200 devices unless it says otherwise:

| scenario | right, mean | worst |
| --- | --- | --- |
| Kestrel; 12 devices; 20 examples each; two depots; one task; six tasks; a task of 2%; twins | 100% | 100% |
| 40% drift; 30% drift to a new task | 100% | 100% |
| 30% drift to a new twin | 99.3% | 99.0% |
| real text; 30 devices; three depots; one task; 40% drift; 30% drift to a new task | 100% | 100% |
| real text, 30 examples each | 89.0% | 71.4% |

No device moved twice, and without drift at most 0.1% of later check-ins were recorded again. Real text with 30 devices
lumped two tasks in one of eight other seeds (72%). 40,000 fingerprints are clustered in 1.0 s, and assigned one at a
time in 1.9 s more, all rightly.

On the running cluster, one run each: 60 templated devices with a twin, a rare task and 30% drifting to a new task; and
80 devices of real text with 30% drifting to a new task, for two nights. Every device ended in its task's cluster.

The harder trial fleets, on seeds that I had not tuned on (though the same tasks): 456 of 480 met their bar, which was
95% for templates, 85% for real text, and exactly one cluster for one task. What still fails:

- A twin that changes one field of a long answer and copies the rest (0 of 6). [That is now mended](fingerprint.md), but one field
  of four that are all decided is found only about half of the time.
- A task whose answers are nothing but names copied from the prompt, when each depot has names of its own: depots become clusters.
- Real text with three depots that each draw 85 to 100% from their own topics: depots become clusters (9 of the 24
  failures).
- Real-text tasks of much the same form when each has under about ten devices; and, at any size, definition to
  headword against definition to genus.
- Untested, but bound to fail: twins that differ only by word order, such as the first stop against the last. The
  probe sees bags of words.

## Copies of one file

Two security tests, whose devices draw from a pool of 64 fingerprints, now and then got a second cluster. The cause was in the
product: every statistic assumes that devices' sampling noise is independent, and copies agree in their noise too. One task was
split in 3 of 100 draws of 62 devices from that pool, and in 31 of 100 draws of 300; with no copies, never. A factory image with a sample
file would do the same. Dropping copies before clustering would have cost a task of nothing but copies its cluster. So they still count as
devices, and count once as evidence: no split in 700 draws.
