# Last checks of 0.3.0

These follow [the third ones](third-checks-of-0.3.0.md), from `3cc12141`. The last change to `src/` is `b55e482f`. Every tester and checker was a model. [Later ones](fifth-checks-of-0.3.0.md) mended some of what is open here.

**Fresh testing still finds new bugs**, the last check included. [The README](../README.md#known-issues) has all that are open.

## What the testers found

| Tested | Found | Still open |
| --- | --- | --- |
| The core, devices and the operator's tools, at `3cc12141` | 1500, 1501, 1520 to 1527, 1540 to 1545 | 1525, and parts of 1520, 1524 and 1527 |
| Earlier fixes that no tester had had | 1560 to 1567 | 1564, 1565 |
| The new fixes | 1700 to 1703, 1720 to 1722, 1724 to 1726, 1740 to 1744, 1780, 1781 | 1720, 1780, 1781, and part of 1722 |
| The last promise check, and a test's one failure | 1760, 1790 | Both |

Developers found 1600 to 1604, 1620 to 1622, 1640 to 1643 and 1660 to 1665, of which 1643 is open. 1703 was a missing step in the changelog, and has no file.

At twelve split servers, through 203 kills and pauses and 22 cut links, each of 5,839 acknowledged passes was in the weights once. The tester summed 636 steps again from the devices' tensors, and its checker caught 12 of 12 planted errors.
Against the list of promises, 97 rows held, 4 were broken (by 1500, 1501 and P2), and 173 had no case. Its cores were saturated, so it judged few bounds of time.

No tester has run the fixes of 1501, 1524 to 1526, 1542, 1544, 1566, 1567, 1600 to 1602, 1621, 1622, 1641, 1642, 1661, 1664, 1665 or 1434, nor any from 1721 on, nor the last form of 1640. Most were read. The scripts of 1501 and of those from 1721 were run again, and are clean.

## The promise check

On `b55e482f`, by a model that wrote none of the source. Each run had nine devices, the small model and four cores of its own.

| Seed | Nights | Faults | Result |
| --- | --- | --- | --- |
| 70901 | replaced, relays, links, lent, engines | 31 | Held |
| 70902 | From 0.1.0: calm, upgrade, rolling, reload, flood, marooned, blackout | 27 | Held |
| 70903 | From 0.2.0: calm, upgrade, storm, window, overlap, late, damage | 131 | Held |
| 70904 | census, examined, retrain, blobs, epochs, operator | 147 | **R16** flagged. Two held versions were truly worse on the evaluation set, by PEFT too. The rig's set lacks the suffix of every training prompt |
| 70905 | In a folder: early, blobs, wrong, reorder, capped, retire | 183 | **U16** flagged. The check takes an origin that is a renumbered release for zero. With the true origin it holds |
| 70906 | In a bucket: blobs, thieves, restore, rekey, devices, clones | 256 | Held |
| 70907 | machines, clock, single, workers, trial, closed | 111 | **F4** flagged. A wiped device parked its sorted file, as the manual says, and the check excuses only halved ones |
| 70908 | engines | 4 | Held |
| 70909 | machines, twice | 14 | **D1, U17 and P6 broken**: [1760](bugs/README.md) |

The three false flags were traced, and **their checks were not replaced**, so they can come again. No slow disk was drawn, `engines` had 3 faults of its 19 kinds, and F5 and R5 had no case.

## The other checks

| Check | Result |
| --- | --- |
| The scripts of bugs 700 to 834, on `b55e482f` | 118 of 122 were clean at once. Those of races had four cores each, but **the rest ran on saturated cores**. Those of 810, 812, 818 and 831 failed in set-up there, and were clean on five cores of their own |
| `make demo` on a fresh clone | Passed |
| The tutorial, and upgrades from `82db1b2` and `66e4b0a1` | By their tests, and by seeds 70902 and 70903. Nobody typed the tutorial by hand |
| [A night of 3,000 devices](three-thousand.md) | 99.6% of normal devices in full, with at most 900 on at once, and before the last form of 1640 |
| The manual's cures | 17 were followed word for word, which found 1540 to 1545. Those for a full, slow, read-only or unreadable disk were not |
| A night on a GPU | Not run: none was to be had |

Six scripts were adapted, and nobody else has checked three of them: those of 751, 753 and 754 now have one harmed device of ten, since with two the night waits for the operator (1351). 716, 757 and 783 are [as before](checks-of-0.3.0.md).

## What the fixes cost

[The README's night](figures.md#smollm2-135m-beside-010-and-flower) on SmolLM2-135M, with seed 17, three times in turn, on 32 quiet Zen 5 cores. Each merged all 8,481 examples, and passed its audit. Writes are the whole machine's, between two syncs.

| Median (range) | `66e4b0a1` | `b55e482f` |
| --- | --- | --- |
| Tokens a second | 8,272 (7,996 to 8,501) | 7,937 (7,406 to 7,938) |
| MB written | 2,741 (2,702 to 2,744) | 3,824 (3,821 to 4,066) |
| The base model's held-out loss | 3.621 | 3.835 |
| The release's | 2.296 (2.294 to 2.300) | 2.413 (2.413 to 2.414) |

So the round cost about 4% of the speed, and 40% more writes. **The losses cannot be compared**: each commit wrote its own workload, and those differ, as the base model's losses show. The fall was 1.33 before, and is 1.42.

Each bug's file has its own cost. 1432 and 1620 make `task` and `rebase` ask, which can stop a script of 0.2.0, and 474 added a call to the protocol. The product has 50,448 lines, where 0.2.0 had 42,579.

## Tests that failed now and then

| Test | Cause |
| --- | --- |
| `test_a_file_that_is_rotated_as_it_is_read_is_trained_that_night` | 1790, which is open. Any test that begins with a lone device of 40 examples can meet it |
| `test_fuzz.py`, once | At a load near 250, a coordinator told a caller to try again, since it was behind the ledger |
| `test_the_operator_can_go_on_without_a_node_that_will_never_return`, once | At that load, syncs took seconds, and the nodes began no generation in 30 s. A tester saw the store stall for 95 s in the same way. Not traced further |
| `test_a_rolling_restart_loses_no_leg_...`, once | On saturated cores a leg took 61 s, and had ended when its device closed it. It passed twice on four cores of its own |

## Tests that were changed

A model that wrote none of them checked them up to `564545a4`, and planted falsehoods in the records of real runs.

| Test | Finding |
| --- | --- |
| The promise check's [excuses](two-false-breaches.md) for latecomers and for a retired task | **Weaker than need be**: 9 of 13 planted faults passed. It tightened them to catch all, which nobody else has checked. A wrong wait beside one partner is still excused |
| The namesake in `test_spent_privacy.py` | Slightly weaker, and given a further case |
| F4's bound on parked lines | Stricter than before it, and still loose |
| Those of 1432, 1621 and 1701 | As strict, of another expectation |
| `test_strays.py`, `test_damaged_backups.py`, `test_choices.py`, `test_verdicts.py`, `test_stand_ins.py`, and those of 474 and 951 | As strict, or stricter |

Later, 1500's test gained 1720's case, and 1433's gained 1740's. With their fixes taken out, the tests of 1203, 1226, 1248, 1333 and 1350 fail. That of 1240 passed, and now has a case that fails. Those of 1351 and 1641 were not seen to fail.

## What is left

| | Bugs |
| --- | --- |
| A fix was tried, and failed | 1304, 1445, 1565, and the small fleets of 420 and 1262 |
| Said to have no fix, by argument | 404, 969, 1026, 1029, 1066, 1077, 1123, 1231, 1242, 1351, 1380, 1433, 1446, 1564 |
| **No fix was tried, or one is known and not built** | 1430, 1447, 1525, 1643, 1720, 1760, 1780, 1781, 1790, and what is left of 474, 788, 921, 951, 990, 1107, 1302, 1434, 1520, 1524, 1527 and 1722 |

The files of 44, 48, 80, 212, 412, 803 and 1280 say what was tried. Still unexplained are the aggregators' endings in the largest night (K31), and one killed store node (K42). K38, K46, K52, K55, K60 and K63 were not reached.

## Leads

They are from reading.

- Examples that were replayed tonight can be rehearsed after a rollback has set their earlier night aside.
- A slow device that falls silent in mid-step holds its lane for up to `lanes.patience_s`.
- Under `leave-out`, a changed cluster that is retired into an unchanged one leaves the heir's old answers in.
- After an upgrade from 0.2.0, a restore before the first round makes every old task's name new to a device (1561).
- A review may name a night only for the sum of it and earlier ones, and a vote on that night alone then ends the objection (1567).
- A clone with one emptied node outside the first group gets a fresh claim on its original's bucket.
- A backup's manifest has no check of its `store` and `history`.
- `export` on a full disk leaves part of a folder, which is then in the way.
