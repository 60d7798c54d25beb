# 29. No evidence counted as no worse

**Showed.** Wrong or shuffled nights were released after a rollback, after `privacy.replace` was turned on, with few examples,
and as a first version that nobody measured.

**Found by.** The review of `850ef65`.

**Cause.** The gate released whatever it could not show to be worse, with a list of exceptions.

**Fix.** It releases only what is shown to be no worse, on earlier nights' examples once there has been a release. A rise that
may be chance, or too little evidence, leaves the night `unmeasured`: nothing is set aside, and the next night builds on it. With
no earlier examples, two nights must agree. A small night of noise is held even if it did little harm, since later nights would
be measured on it.

**Test.** `tests/coordinator/test_witnesses.py`: no earlier examples, empty reports, and small losses that add up.
`test_releases.py` has the first version.

**Cost.** Some honest nights reach devices a night late. A device holds one example back from five, where it was from ten; a
fleet in which none has five needs an evaluation set or `fleettune release`.

Honest fleets, ten nights each, with two quiet days and three devices in ten idle. The first two rows are real
(`benchmarks.quality.honest_nights`). The rest are made-up losses through the real rules, near a plateau, where chance matters most.

| Fleet | Before: held, unmeasured, set aside | After |
| --- | --- | --- |
| 2 devices, labels and chat, 19 nights that trained | 0, 0, none | 0, 0, none |
| 20 devices, labels, 10 nights | 0, 0, none | 0, 0, none |
| 2, made-up labels, 30 fleets | 3 and 0 of 275, 0.1% | 2 and 71 of 288, 0.9% |
| 2, made-up prose, 30 fleets | 21 and 0 of 278, 2.2% | 6 and 12 of 280, 0.7% |
| 20, both kinds, 20 fleets | 5 and 0 of 200, 1.3% | 0 and 1 of 200, none |
| 200, both kinds, 6 fleets | 0 and 0 of 60, none | 0 and 1 of 60, none |

Two made-up devices leave a quarter of their nights unmeasured because some thirty examples cannot show a gain of 2%, which is what those 71 nights held back on average.
Eight of them were truly worse. Three remedies were tried, and none was kept. Forgetting the best release left 63. A tolerance of 6% left 18, and released 20 worse nights for 13.
Holding back one example in ten left 18, and would keep twice as many of a small device's examples out of training, to deliver those gains a night sooner.
