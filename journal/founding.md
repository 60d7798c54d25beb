# When to found a cluster

[The second design](clustering.md) parted devices readily and united clusters by their losses. It united unrelated tasks for good (a loss of 3.3
became 7.0), and made seven clusters of one labelling task. The two errors are not alike: one adapter can serve two tasks, and an operator can part
them, but a task in pieces learns little. So unions are gone, and founding has to be right the first time or not happen. Figures are measured, on the small model.

## What tells a depot from a task

Twelve depots for each of eight tasks of real text, each drawing 80% of its examples from two topics or labels. Depots of free text are never
more than 0.14 from another of their task, and most tasks are 0.25 or more apart, so distance settles those. Depots that favour labels are 0.36
apart, further than many tasks. What they share is the other 20%, which the fingerprint's noise exists to hide. So the devices must be asked. A test is
good if the weakest link needed to join a task's depots is stronger than any link between two tasks.

| A device's example counts for another centre if | weakest link within a labelling task | strongest between tasks, but for two of one form |
| --- | --- | --- |
| it lies nine tenths of the way to that centre (commit `07ebc1e`) | 2.5% | 8.8% |
| ... in its answer alone as well | 2.0% | 3.0% |
| its answer has a cosine of 0.6 with that centre's, less its own centre's | 1.8% | 1.5% |
| **its answer's hash is one of that centre's favourites** | most devices see it | hardly any do |

I expected the first to work, and built it: four tasks became one to three clusters. The head's rows have a large common part, and rare words'
rows are all alike, so sketches cannot tell "that very label" from "some short noun". A hash can. The fingerprint gained the mean of 64 bits of
each answer's hash, under the same guarantee, which costs the form 15% more noise. A label that is 40% of a group's answers shows through that noise,
and a device can then look for it among its own without sending any label.

Three more mistakes, each seen in the centres' tables:

1. **One link was enough** to join two groups (`59346db`). A centre with devices of two tasks, and a label that two tasks share, then chained three
   labelling tasks into one. Groups are now joined by their average overlap.
2. **Twins** were found in free text, and among devices with nearly one label. They are now looked for only between those extremes.
3. **Stock answers.** A depot whose topic had five examples gave the same few answers, and free text otherwise: 4 tasks became
   [7 clusters](../benchmarks/results/clusters/founding-before-rare-answers.md). Its answers that occur once are now compared too. Those seeds were then no longer fresh, so I drew others.

Centres no longer move, and nothing looks for blends of two tasks, since a device cuts its own queue where the task changes and fingerprints one run at a time.

A blend of two *devices* did happen, in a test of six. One with 424 examples of a known task was too few to be cut off from five with 100 of a new one, and
weighed as much. Their centre lay half way, and the new task got two clusters. A group is now cut once more, with no least size, and a side that fits a known
centre is left out. On the seeds below, Kestrel's fleets came out the same with and without that, and real text within one point.

## Results

By the product's device code, decisions and ledger rules, without servers, on sources and seeds that no constant was chosen on (though the third
mistake was found in these sources). Each cell is one seed's worst night. [Raw figures](../benchmarks/results/clusters/founding.md).

| Fleet | Tasks | Clusters | In their task's largest cluster, % | Examples in another task's cluster, % |
| --- | --- | --- | --- | --- |
| 200 of real text, 3 nights | 4 | 5, 4, 4 | 97, 100, 100 | 0, 0, 0 |
| ... with a new task on 3% | 5 | 5, 5, 5 | 96, 100, 99 | 4.6, 0, 1.0 |
| ... where every device does two tasks | 4 | 4, 4, 5 | 100, 100, 93 | 0.1, 0.1, 0 |
| 3,200 of real text with a new task on 3%, 2 nights | 5 | 5, 5 | 98, 100 | 2.0, 0 |
| Seven labels, one favoured nine times in ten: 200 and 12 devices | 1 | 1 in all 15 | 100 | 0 |
| Kestrel's long-tailed tasks: 12, 200 and 40,000 devices, night 1 | 3 | 3 in all 18 | 100 | 0 (not counted at 40,000) |

The 40,000 are copies of 400 devices, each with its own noise. A regrouping of them takes 0.5 s.

## What still fails

- **The new task did not get its own cluster in one seed**, at both sizes. It was a labelling task, and was given to another's cluster.
- **A small task with many labels joins one with short free answers.** In `workload --text`, `subject` mostly trains with `genus`, which misplaces 12% of
  the examples, on the running system too. In one seed of four `category` joined them. Some of their depots are only 0.21 apart. Smaller centres, placing a
  device by its overlaps, and two tighter distances each mended little, and the last split a task. None was kept.
- **Two devices whose labels were all shifted** lay 0.16 from their own centre, and with both centres' noise over 0.22 in under one draw of ten. They then
  founded a cluster, and so passed by the first one's evaluation set. The tests of the release gate now found none.
- **Python and C** are 0.15 apart, and are now one cluster where they were two. Declared from 96 examples each, 0.02% of their examples are misplaced.
- With 25 examples a device, 86 to 92% are in their task's cluster. One of twelve fleets of twelve devices gave two of Kestrel's easy tasks one cluster.

## Liars

Three devices among 400 used up all 48 clusters, by changing their fingerprints. A centre and a cluster now each need 1.5% of the fleet, which lies
between the 1% that may collude and the 3% that must be found. In a fleet so small that three pass, each counts towards three clusters a night, and
those retire when no device is in them.
