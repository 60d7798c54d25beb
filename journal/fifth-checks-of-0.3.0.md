# Fifth checks of 0.3.0

These follow [the ones before](last-checks-of-0.3.0.md), whose commit `a97aea47` failed CI on [a test that failed now and then](unsteady-tests.md). The last change to `src/` is `c75ffe20`. Every tester and checker was a model.

**Fresh testing still finds new bugs, and so does testing the fixes.** [The README](../README.md#known-issues) has all that are open.

## What the testers found

| Tested | Found | Still open |
| --- | --- | --- |
| The core, at `a97aea47` | 1801 to 1805 | Part of 1804 |
| Devices, and the tutorial's sections 2 to 8 by hand | 1820 to 1826 | Part of 1826 |
| The operator's tools, the cures for bad disks, and the earlier leads | 1840 to 1849 | 1849, and part of 1848 |
| The fixes of those, and of earlier ones | 1900 to 1907, 1920 to 1922, 1940 to 1944 | 1901, 1942, 1944, and parts of 1902 and 1904 |
| The fixes of the fixes | 1980 to 1983 | None |

Developers found 1870, which is open, and 1890. Of the earlier bugs, 951, 1520, 1527, 1720, 1780, 1781 and 1790 are mended, and 1760 but for what 1902 says.
Twelve of the twenty finds against fixes were made by those fixes. Of these, 1901 and 1944 stay: each costs a wait, where the bug that was mended gave a wrong result.

The core's tester checked three runs under faults with a checker of its own: 257 updates and 35,875 examples, with none lost. Its cores were often saturated, so it judged no bound of time.

No tester has run the fixes of 951, 1520, 1790, 1820 to 1823, 1825, 1843, 1845, 1847, 1848, 1890, 1921, 1922 or 1981, though most were read. Those of 1980, 1982 and 1983 had only their own scripts run again. None ran under `privacy.epsilon`.

## The promise check

On `c75ffe20`, by a model that wrote none of the source. Each run had nine devices, the small model and four cores of its own.

| Seed | Nights | Faults | Result |
| --- | --- | --- | --- |
| 80901 | replaced, relays, links, lent, engines | 32 | Held |
| 80902 | From 0.1.0: calm, upgrade, rolling, reload, flood, marooned, blackout | 21 | Held |
| 80903 | From 0.2.0: calm, upgrade, storm, window, overlap, late | 59 | Held |
| 80904 | census, examined, retrain, blobs, epochs, operator | 137 | Held |
| 80905 | In a folder: early, blobs, wrong, reorder, capped, retire | 193 | **F4 and F13 broken**, by 474 as far as the times show. F4 also by an undeclared task of under 100 examples, which waited a night |
| 80906 | In a bucket: blobs, thieves, restore, rekey, devices, clones | 240 | **F4 broken**, by such a task |
| 80907 | machines, clock, single, workers, trial, closed, damage | 124 | Held |
| 80908, 80910, 80911 | machines, twice | 14, 32, 19 | Held |

Nothing was lost or trained twice. U13, F22 and R5 had no case, and `engines`, `links` and `single` had one fault each.
The earlier false flags of U16 and F4 are mended in the check. That of R16 is not, and did not come again.

## The other checks

| Check | Result |
| --- | --- |
| The scripts of bugs 700 to 834, on `c75ffe20` | 121 of 122 were clean at once. Those of races had four cores each, but **the rest had two, which many saturated**. One of 751's failed in set-up there, and was clean on a quiet machine. Six are [adapted](last-checks-of-0.3.0.md#the-other-checks) |
| Upgrades from `82db1b2` and `66e4b0a1` | By their tests, and by seeds 80902 and 80903 |
| A night on a GPU | Not run: none was to be had |

## What the fixes cost

Each bug's file says. The largest are these: with a voter absent, a server's fault delays the verdict (1803, 1981); with a bucket, only the first group of nodes writes (1843); and `rebase --earlier-answers leave-out` asks one more question (1781).
The ledger's records gained fields, under the same version, so a store of `a97aea47`, which was never released, may not open. The night on SmolLM2 was not measured again. The product has about 51,000 lines.

## Tests that were changed

A model that wrote none of the changes checked them, the last by reading alone. No earlier fault test has other limits, timing, workload or seed.

| Test | Finding |
| --- | --- |
| F4 in emulated nights, and where falsehoods are planted | Stricter: it found 522 of 522 errors of one example, in 12 real records |
| A renumbered release as an origin | As strict: it found 730 of 730 wrong origins |
| F4's excuse for a sorted file | **Too loose at first.** It now counts a sort only around a lost disk |
| The trimmed file of repeating lines, which was new | **Given an easier input.** The former one is now an expected failure |
| A split server that keeps failing, which was new | Its period of 20 s moved to the test of 1981. Together as strict |
| Those in [the record of unsteady tests](unsteady-tests.md) | The same limits. `test_blobs.py` no longer wants a blob gone the moment that its deletion returns, which nothing promises |
| Those of 1722, 1781 and 1790 | As strict. 1781's expects a question, where it expected silence |

## What is left

| | Bugs |
| --- | --- |
| A fix was tried, and failed | 1304, 1445, 1565, 1643, 1870, and the small fleets of 420 and 1262 |
| Said to have no fix, by argument | 1901, 1944, the rest of 1902, and [those of before](last-checks-of-0.3.0.md#what-is-left) |
| **No fix was tried, or one is known and not built** | **1942, which can release a ruinous night**; 1430, 1447, 1525, 1849; and what is left of 474, 788, 921, 990, 1107, 1302, 1434, 1524, 1722, 1804, 1826, 1848 and 1904 |

These have no expected failure: 990, 1447, 1849, 1848's nearly full disk, and the cost in the file of 1903, by which a saved line can be trained again. K31, K38, K42, K46, K52, K55, K60 and K63 are as before.

## Leads

They are from reading.

- Each cluster that is being voted on now reads the ledger to its end after every record. Nobody has tried that with 48 clusters, or a slow disk.
- Among hundreds of split servers one may always be late with its beat. With a voter absent, the verdict would then wait for `coordinator.measure_s`.
- Votes fail on a full log, or with a bucket that is down, and that time still counts as the voters'.
- Another user's inbox file that begins with all of an earlier namesake loses those lines if the device is killed as it begins it.
- An old disk whose kept inbox file has grown since a leg's note was made teaches that leg twice.
- After `forget`, a running device may read tonight's saved followed lines again, and rehearse them.
- If a function for secrets raises for a while, `train` returns no progress, at which its docstring lets the source be deleted.
- A first cluster can be founded on the empty fingerprint (1790).
