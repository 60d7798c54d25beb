# How many clusters there are (removed)

Unions, trials and the scripts named here were removed in `007f1de`, since they united unrelated tasks: see [founding a cluster](founding.md).

The first design judged by fingerprints alone, with a dozen tuned bars. (Its journal is this file at `f504c53`.) On real text that
nobody had tuned on, 4 tasks became 12 clusters and stayed so. Now fingerprints part devices readily, and losses unite them again.
All figures are measured, on the small model and one busy machine.

## Did ending a cluster throw away what it had learnt?

Yes. When two clusters' fingerprints came close, the one with more devices kept its adapter and the other's was never read again,
however much it had trained. A cluster could also be ended to make room. Now one ends only by a union, the heir waits for its last
acknowledged update, and the audit checks that the heir's next version is the weighted mean of the two.

The mean is good enough. Of four depots' adapters it was better than a typical one on all their examples: 0.74 against 1.29 for
labels, and 4.08 against 4.22 for prose. Scaling it by 1.2 gained up to 0.08 more, and was left out.

## No fingerprint tells a depot from a task

A depot that gives two labels 80% of the time *is* far from another: 0.7 in its answers, where a typical two tasks are 0.5 apart. What
they share is the other 20%, and the noise exists to hide rare things. The old fingerprint let counts saturate, so I tried the
private form of that (`benchmarks/clusters/capping.py`, commit `d34fe43`), on eight fleets of four tasks:

| | centres | devices right | at a centre of their own task |
| --- | --- | --- | --- |
| Every example counts | 17.4 | 65% | 98% |
| One answer counts as an eighth of the examples at most | 3.6 | **85%** | 86% |

Capping is better at once, but it lumps two labelling tasks, and nothing here can part a cluster by its losses. So I kept the pure,
shattered one. That is the closest call in this work: with small depots, as below, the two come out about even.

## What decides a union

"One adapter serves them worse than two" cannot be taken literally. One adapter can serve two tasks whose prompts differ, and a depot's
own adapter always knows its favourites best. So the question is how well each one's adapter serves the other's devices.

1. **Transfer**, the share of the own adapter's gain. Offline, after 240 examples, depots showed 0.82 (0.59 in the worst twentieth) and
   tasks 0.56 at most, twins and tasks of one form apart. (That script was not kept.) I expected the rest to be plumbing.
2. On the running system a cluster of 1,000 examples learnt so slowly that tasks showed up to 0.68. The rate was tuned for large nights,
   and a small cluster now gets up to four times as much.
3. Most trials were lost, because the sweep deleted a head before a device reached it. With that mended, 14 clusters became 5.
4. **One direction is not enough.** To a cluster that has learnt little, every adapter is as good as its own, and small depots were
   swallowed by another task (commit `23479c5`). [The raw transfers](../benchmarks/results/clusters/transfers.txt) show it.
5. **Transfer alone united all three of Kestrel's tasks**, in 4 nights of 4. Devices that drift teach every adapter the others' templates,
   so late in a night transfer rose from 0.03 to 0.9. I had not tried unions on those tasks. The **excess** for a whole answer stayed at 2 to 7 nats,
   where label depots show 0 to 5. So only a small cluster, which has most to gain, is allowed that much: the logarithm of its
   share of the fleet.
6. Twins showed a transfer of 0.92, since an adapter learns the answers before their pairing. With each prompt given another's answer,
   the twin's adapter does *better* (by 0.17 a token) and a depot's worse (by 0.23). That **reading** is the third test.

A wrong union is for good and a missed one is tried again, so each change went towards doubt. That is why the last figures are worse than
the best that I saw on the way (98% and 5 clusters, on tuning data).

## Results

First nights on the running system at commit `cc5677b`, one run each, by `benchmarks/clusters/nights.py`. Twelve depots draw 80% of their
examples from two topics or labels, and have names, phrases and capitals of their own. The seeds are fresh. The sources are others than
the fingerprint was tuned on, but I had seen [three nights](../benchmarks/results/clusters/nights-before-the-last-changes.jsonl) and one
night's transfers of them before I set the bars for a union. [Raw figures](../benchmarks/results/clusters/nights.jsonl).

| Devices x examples | Tasks | Clusters founded, and left | Right | Loss over that with the true clusters, by task |
| --- | --- | --- | --- | --- |
| 200 x 200 | 4 | 10, **5** | **97.5%** | -0.06, -0.06, +0.02, **+0.12** |
| 200 x 600 | 4 | 17, 9 | 84.8% | +0.03, +0.04, +0.05, **+0.14** |
| 200 x 600, 15% drift, one task on 3% | 5 | 12, 9 | **94.4%** | not run |
| 120 x 400 of Kestrel, with twins and 15% drift | 3 | 3, **3** | **100%** | not run |
| 320 x 500 of Python, C and prose, dealt by package | 3 | 3, **3** | **99.7%** | not run |

The task on 3% got its own cluster. Of 48 devices that drifted, 47 began no further leg in the wrong cluster, and one began one. No two
tasks were united. The last fleet is `fleettune workload --code`, on whose kind of text the distance of 0.125 was chosen. The second fleet's night took 148 s against 102 s with the true clusters.

[Offline](../benchmarks/results/clusters/fleets-before-unions.md), before any union, 98 to 100% of devices chose a centre of their own task in every
fleet of real text with 60 or more examples each. With 25, one fleet in three lost its smallest task. 40,000 fingerprints are clustered in
0.8 s.

## What still fails

- **The loss of a shattered task**, by 0.12 to 0.14 where 0.03 was asked. Its clusters must each learn some 500 examples before they
  can be judged, and the mean of several such adapters is not what pooling their examples would give.
- **One cluster more than tasks**, in two of three fleets of styled text. Some depots have too few examples to be judged at all. Others
  really are served better apart: my small corpora repeat within a depot, and its adapter learns them by heart.
- Twins with exchanged labels *and* depots with favourite labels begin as some 20 clusters. An adapter that has not learnt the pairing
  cannot show them to be twins, so they may be united wrongly. Offline their transfer was 0.4 to 0.8.
- Tasks of one form, such as a definition's headword and its genus, share a centre or are united.
- Not measured: a second night, and unions on a real model.

Three mistakes about twins each split one task in two: trusting the stated noise, a cut of two devices from two, and pairings so weak
that they were opposed by chance. Each has a constant in `bisection.py`, which has more of them than I would like.
