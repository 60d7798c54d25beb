# Checking the fixes of 0.3.0

[The bugs](bugs/README.md) from number 700 were found on `66e4b0a1`, or in their own fixes. Every tester and checker here was a model.

## What the testers found

Three testers began on `66e4b0a1`, and found 900 to 929. Six others each tried one area's fixes, and found 930 to 985.
**Each of the six found a hole in a fix, or a bug that a fix had made.** The fixes of 930 to 989 have had no tester of their own, so expect more there.

Three patterns recurred in those finds:

- A fix checked part of the fact: a backup's log but not its blobs (982), the weights but not their settings (984).
- A fix put one hint in place of another: inotify's count of writers (960), a machine's own resolver (953).
- A file beside the authority changed its form, and the release before could no longer read it (980, 981).

## The runs

The machine had 32 cores, and its load was often 60 to 90. So a clean run of a race proves little.

| Check | Result |
| --- | --- |
| Each mended bug's script | Clean at least once, but for 946 and 980 to 985, which were not run again |
| The races 700, 701 and 702 | 9 of 9, 10 of 11 and 6 of 6 clean. One run of 701 said that the cluster hangs, and its folder was not kept. The script also says so when devices run out of examples. **Not traced** |
| Promise check, seed 5301: 12 split servers, 92 kills and pauses, 2 cut links | All 1,230 steps had the right sum. The longest wait was 12.4 s. U12 was flagged because the checker assumed the default rank |
| Seed 5302, a replaced machine | All held |
| Seed 10901: 9 devices, nights `calm,blobs,damage,operator`, 111 faults | Nothing lost or doubled. V2 was flagged, and with it R8: [bug 987](bugs/987-v2-compares-releases-of-two-tasks.md) |
| The first full run of the tests | 4,967 passed and 3 failed: bugs 988 and 989, and a test that deleted a file which had moved |
| The second | It failed on the fix of 974, which was taken back |
| The third | It showed the rest of 989. It also overlapped the second, and **two runs at once use up the blocks of ports** |
| Upgrades with SmolLM2, a bucket and a full disk | Held |
| Tables as people save them | None was misread in silence. A no-break space is kept as typed |
| A night on a GPU | Not run: none was to be had |

## What the fixes cost

Each bug's file has its own. These are the largest, each from a single run. A night's speed was not compared with 0.2.0's.

| Bug | Cost |
| --- | --- |
| 731 | One machine writes 159 MB for 49, and its night took 14.8 s for 13.1 |
| 810 | With 7,000 devices waiting, a starved aggregator takes 73 to 86% of its calm rate. The aim of 80% is not firmly shown |
| 703 | A silent cut between workers stalls devices for 12 s, and for 15 to 24 s in simulation. The aim is 10 s |
| 916 | `ask` on SmolLM2-135M peaks at 520 MB, for 97. By reading, matrices of over a million values are not kept, so this does not grow in step with the model |
| Formats | Rules 6, protocol 3, store 3, `examples.db` 4 |

## Tests that were changed

"Checked" means that a model which had not written the change read it against `66e4b0a1`.

| Test | Change | Checked by a model testing | Finding |
| --- | --- | --- | --- |
| `store/test_compaction`, `launch/test_deployment` | They required bugs 730 and 731 | the store | As strict |
| `test_lost_blobs`, `test_moving_blobs`, `test_second_ledgers`, `test_synced_evidence`, `test_backups` | The former default is spelt out, `up` must wait for a missing folder, and names moved | the store | As strict, or stricter |
| `gate/test_at_random` | One line required bug 754 | adapters | It trusts the ledger's `withdrawn`, and so missed 970. `test_mishaps_at_random` now keeps its own account |
| `device/test_held_back` | One line required bug 922 | adapters | As strict |
| `test_choices`, `test_adapter`, `test_lineage`, `test_replica_updates`, `support/downloads` | Set-up only | adapters | As strict |
| `promises/calls/releases.py` | A trial's share is of all that ever trained the task (763) | adapters | **Looser** than the product, which counts seven nights |
| `test_histories`, `test_shapes`, `test_adding` | One case required bug 786. The rest is added | examples | As strict |
| `tests/upgrade/` | Run for both releases | upgrades | As strict. Two run only for 0.1.0 |
| The tests of a faulty metric, of the guarantee through commands, and of the card's code | Set-up only | verdicts | As strict, or stricter |
| `test_worker`, `test_stepper`, both `test_cut_off`, `support/{owner,workers,worker_cluster}` | Orders' new fields | weights | As strict |
| `promises/histories/lineages.py` | It had bug 705 itself | weights | As strict |
| `test_inbox_writers` | It required deletion on inotify's count, which was bug 960 | the tests | Stricter on lost lines. It no longer requires prompt deletion of another user's file |
| `test_succession` | A test of the lasting stop, which was bug 953, gave way to `test_name_check` | the tests | As strict while the successor lives |
| `test_step_protocol` | The case of wrong heartbeats was eased, which a tester saw. The system was then mended | the tests | Back in its first form |
| `operator/test_device`, the rig's clock (988), U12's rank | Another file is deleted, gRPC's clocks agree, and the rank is the run's own | the tests | As strict |
| `test_mishaps_at_random`, `support/gate` | They follow each version's parent | the tests | Stricter |

The scripts of 716, 737, 739, 740, 757, 783 and 926 had to be adapted, and a tester found each as strict.
Five spell out `blobs = "folder"`. That of 783 subtracts the lines that are now reported, and that of 716 revokes a device that has ended.

[The later checks](later-checks-of-0.3.0.md) go on from here, and have the leads that are left.
