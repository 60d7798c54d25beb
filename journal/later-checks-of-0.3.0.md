# Later checks of 0.3.0

These follow [the first](checks-of-0.3.0.md), from `6a185664`. Every tester and checker was a model.

## What the testers found

Three began on `6a185664`, and found 19 bugs: 1000, 1001, 1020 to 1029 and 1040 to 1046.
Four more tried the fixes since, and found 22: 1060 to 1066, 1075 to 1080, 1088 to 1092 and 1170 to 1173. **All 22 were holes in a fix, or made by one.**

- Two fixes were undone, since each made a worse bug: 1022's made 1088, and 1026's made 1089.
- Two rules were mended twice more, and may still be wrong: what counts as a mended file (1029, 1075, 1079), and what a restore leaves out (921, 1060 to 1062, 1170).
- The fix testers had 15 to 35 minutes for many fixes each. They only read 582, 584, 795, 796, 805, 815, 831, 834, 901, 915, 969, 991, 1028, 1120, 1121 and most of 1140 to 1159.
- No tester has had 993, 994, 1076, 1077, 1079, 1090 to 1092 or 1172.
- The tester of the core checked 80 nights against most U, V and G rows, and **not against every promise**. It saw no update lost or counted twice.

## The runs

The machine's load was mostly 40 to 100, on 32 cores.

| Check | Result |
| --- | --- |
| The full tests, on `6a185664` | One failed, by a race in the product: [bug 991](bugs/991-a-census-ended-without-a-stray.md). After its fix that test passed 100 times of 100 |
| Two full runs in between | 12 and 4 failed. One hung, and is the first lead below. The rest were broken by fixes, and are mended. Eight of those showed that an export's bytes had changed |
| The races 700, 701 and 702 | 1 of 1, 10 of 11 and 4 of 4 more runs were clean, on `564b0ddf` |
| 701's "the cluster hangs" | Traced in that one run, and no hang. The script wants eight acknowledgements in 45 s. On busy cores a leg took 43 to 53 s, and all eight devices were making calls to the end |
| Promise check, seed 1210: 3 devices, a bucket, 31 faults | F8, R7, U1 and U2 held. D2, F4 and R10 broke, since 57 examples of one task got no cluster, probably by the rule of 100. The judge crashed on a depot with no device, which is mended |
| Promise check on `96a849df`, seed 20901: 9 devices, nights `calm,devices,operator,restore`, 152 faults | No breach but the known P2. Twenty rows had no case, R5, R7, R8 and R25 among them |
| The scripts of bugs 700 to 834 but 717's, on `cdec4ad1` or `96a849df` | 115 of 121 were clean at once, and those of 716, 757 and 783 as adapted before. On saturated cores, 804's and 805's failed in set-up, and **703's showed a stall of 63 s**, where 60 is allowed. Those three were clean on four cores of their own |
| A night on a GPU | Not run: none was to be had |

## What the fixes cost

Each bug's file has its own.

| Bug | Cost |
| --- | --- |
| 1130 | Replacing secrets by default raises held-out loss by at most 0.002, but on XQuAD's whole paragraphs by 0.011 ± 0.010. The bar is 0.01. A task that depends on long codes is not learnt (1077) |
| 803 | Once all coordinators have restarted, small fleets misplace about 1.5% of examples, for 1.4% |
| 1063 | As in 0.2.0, a night can be released with a higher mean loss on the evaluation set, if a few examples account for it |
| 1064, 1065 | After an outage, a verdict can come up to `measure_s` after the window |
| 1150 | `status` waits up to 4 s for a silent server |

All fixes together, on the small model: one emulated night of 96 devices with 96 examples of code each, three times in turn on 32 quiet cores. SmolLM2 was not to be had there, so the README's night is still to be compared.

| Median (range) | `66e4b0a1` | `96a849df` |
| --- | --- | --- |
| Tokens a second | 26,165 (25,467 to 28,108) | 24,978 (23,324 to 25,029) |
| MB written | 333 (330 to 334) | 483 (480 to 485) |
| The store's processor time, s | 8.1 (7.6 to 8.4) | 13.0 (12.8 to 13.8) |
| Loss on the held-back examples | 2.981 (2.952 to 3.000) | 2.954 (2.940 to 2.983) |

The nights lasted 10 to 12 s, and the gap in speed is less than the first commit's range. The base model's own loss differs too, at 4.867 and 4.848.

## Tests that were changed

| Test | Change | Checked by a model testing | Finding |
| --- | --- | --- | --- |
| V2's check (987) | Two tasks' releases may come in either order | restores | True to V2. It also excuses that across a restore, which V7 does not |
| The expected failures of 718, 764, 770, 816, 831 and 945 | Moved, or replaced | restores | As strict, or stricter |
| Those of 818 and 921 | Replaced | restores | 818's no longer demands 3 s, which nothing promises. 921's lacked a case, which was put back |
| Those of 951 and 796 | Replaced | waits | 951's checks the harm, and no longer the count. 796's charged 230 KB for a hello, and now 5 KB |
| 764's property test | Changed for 1063 | waits | **Weaker**: a released night's mean loss is not bounded |
| The rig's `cut_depot`, `test_check_in` | Only depots with devices, and set-up | waits | As strict |
| `test_clustering`, `test_vanished_and_dropped`, `test_recounting` | One case required bug 820. Set-up, and a mark removed | examples | As strict |
| `test_histories` | An example that is too long need not be skipped once the ledger has it | examples | **Slightly looser** |
| `test_queue`, `test_adding`, `test_lines_read_anew` | Orders have a true last leg, and a batch is added as 0.2.0 did | examples | **Narrower**, with the same assertions |
| `test_small_queue` | A mark removed | examples | It does not cover what is left of 969 |
| `test_segments`, `test_status`, `test_vitals`, `test_fetches`, `test_verdicts`, `test_settings_as_typed` | Stand-ins, and more demands | the store | As strict, or stricter |
| The test of flipped bits in an adapter's settings | It was eased from every third bit to every seventh | the store | Put back |
| The test of 810 (990) | The aggregator is starved on one core, and the test must pass | the tests | It fails without 810's fix. It no longer covers starving across several cores |
| `test_after_a_hold`, `operator/test_device`, `test_state_folder`, `test_power_cut`, `test_closing` | Stand-ins and set-up | the tests | As strict, or stricter |
| The expected failures of 788, 793, 795, 804, 805, 820 and 915 | Replaced | the tests | As strict, or stricter |
| Those of 803 and 901 | Replaced | the tests | 803's is as strict by reading, but the checker could not make it fail. 901's **no longer guards the limit of 2 s** |

The scripts of 984 and 1046 were adapted, and a model testing the store found each fair. That of 969 with `--names` still fails, by a limit.
A script about secrets may now need `replace = []` to be able to fail, as 1027's does.

## Leads

[The third checks](third-checks-of-0.3.0.md) followed most of these. None has a script. They are from reading, unless marked as seen.

**Nights and servers**

- Seen once, on `0e3f51bf` at a load near 100: `test_they_are_found_by_the_bookmark_of_that_night` timed out with nothing saved, its device told that no split server is serving. That server may have failed to start. The device's thread then kept the whole run from ending. About 95 more runs passed, and two were cut off at 45 s. **Not traced.**
- Seen: a link between workers that is slow, and not broken, stalled the fleet for 58 to 112 s. 0.2.0 saved nothing in 130 s.
- Seen once each: a `restart` voided a leg of one step, and a round closed while a paused clone had 40 examples.
- A recorded `older_version` may refuse every clone of that name, with a false reason. `malformed` is not recorded.
- A replaced machine that is left on through a restore may write a new ledger into the emptied store.
- A disk that already hangs as `up` starts holds up all of that machine's servers. Seen: `up` ends if all of `servers/` is read-only.
- `preexec_fn` (722) remains in `store/server.py` and `upgrade/frozen.py`.
- The promise check's `_members` is looser than the product.

**The store, restores and upgrades**

- Three nodes on one disk each check a snapshot's room alone.
- `archive` checks only its newest file. After an older backup and then a newer one are restored, it skips records and reports no gap.
- One damaged file in a backup makes `restore` refuse all of it.
- `upgrade` does not name what its backup lacks, and uses an incomplete one again, as `rebase` did in 982.
- A rollback that 0.2.0 made noted no legs, so 921 stands for a backup from before it.
- One cluster's proof that the log has gone back (945) spares every cluster the backup's check.
- A clone that rehearses the upgrade gets the bucket, since 0.2.0 writes no claim (1159).
- Seen: a restore ends a trial in silence, and its device keeps the unapproved version. It also undoes 911's setting aside.
- A restore or a rebase gives clusters' ids again (V11). A device's losses under the base model outlive a rebase.
- Seen: on a full disk, `upgrade` names a scratch folder that has gone, and advises `trim`, which cannot run.
- Seen: an old device is told to ask for a new token, though its own is good.

**Adapters and verdicts**

- After a new `privacy.replace`, a device takes a release that it has not measured on the fleet's verdict.
- After an outage, an evaluation set with no usable example leaves the votes no time.
- Seen: with `model/config.json` deleted, `fetch` and `ask` mend nothing, and give a wrong reason.
- An update that waits in the outbox over a restart can count against the former round's cap. A lagging coordinator may restart the count.
- On a link that often drops, a download that keeps its progress counts as wasted.
- A device reports only 32 adapters.

**Examples and secrets**

- `open` from a machine whose file lacks `privacy.epsilon` may not heed the coordinators' refusal.
- `--task c1`, or a name with a space, waits and cannot be declared.
- Texts that have voted never enter a fingerprint, so they cannot found a cluster.
- Under `privacy.epsilon`, a wipe in mid-leg still parks the inbox's next files, and `rollback` advises `retrain`, which refuses.
- `forget` resets the night's count of held-back examples.
- `status` blames a lost disk for examples that a restore has parked as set aside.
