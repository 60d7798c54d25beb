# A night of 3,000 devices

The aim was that a night with starved aggregators and faults merges 99% of normal devices in full. The first night jammed twice. **With both jams mended, the second merged 99.6%.** Each is one run, and at most 900 devices were on at once.

## Method

```
fleettune workload W --easy --declare --devices 3000 --examples 16 --seed 5959 --silent 0.02 --heldout 50 --window 2400
fleettune emulate W --out run --no-capture --aggregators 2 --coordinators 2 --split-servers 2
```

Both ran on the small model and four cores, which tests shared at times.

- **Starving.** Both aggregators shared one core with a busy loop, at niceness 10. Each got 5 to 18% of it.
- **Faults**, each of 15 s. A coordinator, a worker, an aggregator and a store node were killed at 15, 30, 45 and 60% of the examples. A split server and an aggregator were paused at 70 and 80%.
- **Memory.** A device at work holds 21 MB, so all at once would need 63 GB. The emulator was patched to switch on only 900 at a time, and to switch off nine in ten once they had finished. So the backlog was at most 900, and few could rehearse or vote.

## The first night, from `e01557fd`

| Seconds | Devices done | |
| --- | --- | --- |
| 847 | 2,003 | Legs come in waves, since none is given while updates queue. The split server is paused |
| 1,310 | 2,006 | Jammed by [bug 1640](bugs/1640-questions-about-unfinished-legs-jammed-the-aggregators.md). The coordinators are restarted with its fix |
| 1,602 | 2,293 | |
| 1,748 | 2,299 | Jammed by [bug 1641](bugs/1641-an-aggregator-began-more-handshakes-than-it-could-finish.md). The aggregators are restarted with its fix |
| 2,003 | 3,000 | The round has closed |

| Devices with usable examples | In full | Refused |
| --- | --- | --- |
| Normal | 2,574 of 2,597 | 12 `no_company`, and 11 `too_few_examples` |
| Slow | 324 of 325 | 1 `too_few_examples` |

The devices' histories and the ledger both have 43,906 examples saved, in 3,935 updates, and `audit` found no breach in the archive. The verdict was not waited for, since most voters were switched off.

## The second night

It had the first fix of 1640 and that of 1641, and `coordinator.measure_s = 15`. Nothing was touched while it ran. It closed after 1,121 s, and took 26 GB at most.

| Devices with usable examples | In full | Refused |
| --- | --- | --- |
| Normal | 2,586 of 2,597 | 11 `too_few_examples` |
| Slow | 324 of 325 | 1 `too_few_examples` |

`audit` found no breach in 4,017 updates, of which 7 were carried. No adapter was exported.

## Aggregators that end

In neither night did one end by itself, and no server logged a traceback, so the 29 endings of [the largest night](hundred-thousand.md) are still unexplained. Starved ones did take clusters from each other with no fault, while they were jammed.
