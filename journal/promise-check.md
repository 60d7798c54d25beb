# The promise check

## The problem

Release 0.1.0 had two lists of promises and two harnesses. `tests/promises/` read the ledger and devices' own histories, from the emulator and from
three machines on loopback. The other recorded every call that devices made, could cut links and fill disks, and found most of the later bugs. But it was
not in the repository, and its last saved copy was 1,300 dense lines from commit `850ef65`, with two faults of its own. Neither list contained the other.

## The options

| Option | Why it lost or won |
| --- | --- |
| Keep only the recorded calls | It cannot run hundreds of devices or the emulator's hostile ones, and the sabotaged systems of `tests/lab/audit/` need the histories' checks. |
| Keep only the histories | A history is the device's own word, dies with its disk, and does not say which examples were in a pass. |
| **One list, one checker, one rig for the real commands; the emulator stays as a second source of records** | The rig's tap copies each history out of the disk, so a rig's run gets both kinds of check. The loopback trial became two kinds of night. |
| Plant falsehoods in a committed record | It would take a second, but the record would go on passing after the formats had changed. They are planted in the one small run that CI made anyway. |

## The harness's two faults

- **An old disk with a replaced key got no token.** Seen again on `82db1b2` (seed 201): one device was restarted 821 times, and its round never closed.
  The rig now remembers which keys a later token may have replaced, and gives a disk that holds one a new token, as the manual tells an operator to.
- **The closing probe could take a token that nobody had used**, and then rightly got in. It now takes one whose `Join` a tap saw answered. It also ran in another
  device's data folder, whose note of a former name could refuse it for the wrong reason. It now has an empty folder, and the refusal must be about the token.

## Where each old check went

The harness that recorded calls. Its limits, chances, delays and kinds of night are unchanged, and a seed gives the same data. `checker.py` has the table from rows to functions.

| Its part | Rows | Now, in `calls/` | Differences |
| --- | --- | --- | --- |
| `updates` | U1 to U3, U5 to U11, U13, R5; G4's count | `updates.py`; `gradients.no_step_is_skipped` | U10 also compares tokens. |
| `examples_once` | U4; D1 to D3, P6 | `updates.positions_follow_on`; `examples.py` | D4 only counted cases, and is no longer shown as checked. **P6** passes over new examples that a device measures to place them. D1 allows one more acknowledgement of what `retrain` ordered. D2 excuses fewer: not for lines that equal saved ones. |
| `tasks` | D5, R10, R11 | `examples.py` | |
| `versions`, and the reader | V1 to V4, V6 to V8, R9 | `versions.py` | |
| `gradients`, `allowance` | G1 to G6, S1 | `gradients.py` | **G6**, as reworded, goes by the median of what the ledger knew at the first leg, and by that leg's allowance if that is less. |
| `secrets` | P1 to P4 | `examples.py` | P3 also seeks the start of every example. **P4**: the tap now notes each fingerprint's examples, and none may be in two. A second fingerprint of one backlog passes only if it is shown to be of others ([finding 18](promise-runs.md#findings)). |
| `stalls` | F2, F3, F5, F6, F12, F15, D7 | `stalls.py` | Rehearsals are not work that waits. **F6**, as reworded, allows 45 s with any model but the small one. |
| `rounds` | F4, F11, F13, R3's verdict; F8, R4 | `stalls.py`; `commands.py` | **F13** takes a refused device as done, as its row always said ([finding 15](promise-runs.md#findings)). F4 still flags that device, unless it was refused for want of company and the record shows that it had none. It allows the run's held-back examples for each cluster. Neither row counts a device that was told it is too old, which R18 judges. |
| `operator` | R7, R8, R12, F10, S2; V5, R3 | `commands.py`; `releases.py` | **R3**, as reworded, compares weights and not numbers, and excuses a device that reported the release worse. It now also judges nights with no new release ([finding 29](promise-runs.md#findings)), and the rig waits long enough for it to have cases. |
| `adapters` | U12, R1, V5's exports; R2 | `adapters.py`; `releases.py` | |
| `plant.py`, 30 falsehoods | | `falsehoods.py`, with more | Those that needed a probe to have happened by chance now add one. They are judged only by the checks of the calls, as before. |

The list of `tests/promises/`. Its functions are in `histories/`, changed only as the designs were: G6 as above; rehearsals are no lost legs in U17; a new cluster's hold goes back to the base model in R2; F13 does not call the downtime of a restore or an upgrade idle; F16 asks nothing for a leg that the tap shows was never opened; and U4 goes by the rows that a device chose. Those marked * need the emulator's workload, and the rig has the check beside them.

| Was | Is | Was | Is |
| --- | --- | --- | --- |
| 1a | U1, U2 | 3a to 3c | G2, G4 |
| 1b | U2, U14 | 3d, 3e | G1, G4 |
| 1c * | U4. Rig: U4, U10, D1 and D2, on each example's identity | 3f | G7 |
| 1d * | G5. Rig: its own poisons | 4a to 4c | U6, U8 |
| 1e | U15 | 5a * | P3. Rig: the same search |
| 1f | U5 | 5b * | P1 |
| 1g | U17 | 6a * | F4. Rig: F4, with devices that lost disks too in `machines` and `clock` |
| 1h | U16 | 6b * | R15, F11 |
| 1i | R13 | 6c | F13 |
| 1j | V9 | 6d | F16 |
| 1k | G6 | 6e * | F17. Rig: the same waits, in `machines` and `clock` |
| 1l | U18 | 6f | F18 |
| 1m | R14 | 6g | F3 |
| 1n | Gone, with the cautious steps that it described | 7, 8 | F19 |
| 2a to 2c | V1, V2, V8, V11 | 2d | V4, R2 |

Its trial on loopback is the rig's nights `machines` and `clock`: the same nine faults under the store's leader, with the same lengths, and the same six habits with files.
CI's run and the campaign's keep their seeds, sizes and settings. What differs: there are four machines; a third of the devices misbehave;
a killed device may get an old disk too; and the examples are the rig's, with one broken line a night and none over the token limit, which the emulator's runs still have.
Without `nft` and `ip` CI's run is skipped, and `.ci/run` installs them.

## A second reading

Another model, which wrote none of this, compared the old checks with the new. It found every check, limit and falsehood carried over, and these places looser, which were then mended:
F4 allowed eight held-back examples in a run that holds none back, and took a refusal for want of company on the server's word; G6 allowed the larger of the old and the new median;
any slow step of a night excused any lone step; and four rows had lost words of the second list. It also found that a fix of bug 147 had exempted empty updates from U3 and U13, and an unanswered pass from G4. Those exemptions were taken out.

## Fault tests that were replaced

Each was read beside the one that it replaced, and not run.

| Tests | Finding |
| --- | --- |
| The gate's state machine | Weaker: it forgot a device's numbers with its disk, and had 16 seeds for 40. Both were put back. |
| The log's | Every scenario was kept. The controls that show they can fail, and a damaged follower, were put back. The loss of both holders' newest files had become silent, and now is only if it is confined to the last 2 s. |
| A store outage under strays | Its outage had become a quarter as long. Put back. |
| Blobs; silent uploads; absurd claims; recounts; a restore that withdraws an adapter | As strict, for what is now promised. |
| A depot's device that loses every note of its name | **Weaker, with its design**: it now covers only the queue. Followed files are trained again under the new name. |

## What nothing here checks

- Only their authors' tests check: that a replica's update holds no step that it does not name; that padding adds no weight; who may call a step;
  that a fingerprint hides its text; a retry's answer beyond a run's rounds; one vote for each device; that each outcome's reason is true; that a step equals PEFT's; and tokens' expiry.
- Only benchmarks check: colluding devices' cost; stalls on separate machines at peak; slow devices' delay to others; coverage at 40,000 devices; and data efficiency.
- Nothing checks that split servers store no activations: P3 looks for text and token ids.
- The rig has no flood of enrolled devices (F14), no `rebase`, proxy or pool, no overruled verdict, and no collapsed label. Of D6 it has only the byte cap, by messages and not by packets.
- G6 is recomputed from those who had chosen a cluster. That the fleet's median bounds a lone first caller's allowance is not checked.
- No blob of a folder or a bucket is lost for good there. A model has been given to it only as a folder, never by name.

## Runs

Three to five ran at once on five cores of an overloaded host, while the designs of 0.2.0 were landing. "Held" means every row that had a case; P2 is broken against the specification in all.
The checks grew meanwhile, so an early run was judged on fewer rows. Each run ends with a quiet night and the audit.

| Commit | Seed | Devices | Nights | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9381174e | 202 | 6 | calm | 0 | 11 | Held |
| 9381174e | 13 | 4 | clock, clock | 32 | 36 | Held |
| 9381174e | 203 | 9 | closed, restore | 38 | 31 | **R3**: a device was not given a stand-in, a mechanism that has since gone |
| 2d5aaf58 | 204 | 9 | damage, operator, blackout | 54 | 48 | Held |
| a5e043ef | 205 | 8 | calm, upgrade, storm | not kept | 35 | R17 and R18 were flagged by the new checks' mistakes: they compared two different versions, and sought the wrong word |
| a5e043ef | 206 | 6 | calm, on SmolLM2-135M | 0 | 8 | **D5, R10**: three tasks in one cluster, before the census |
| 22edb112 | 207 | 12 | calm, wrong, wrong, operator | 122 | 111 | Both wrong nights were held. **F11**: a traceback for a step's upload that was cut off, since mended. **F10**: `status` did not name a full disk, in the store that was then replaced. **F4**: `too_few_examples`, since gone |
| 65a10e7a | 208 | 10 | damage, blackout, storm | 66 | 64 | **F4**: `too_few_examples` |
| edc2bc89 | 209 | 9 | census, examined, rolling | 10 | 49 | Held |
| edc2bc89 | 210 | 8 | early, closed, upgrade, retire | 73 | 62 | F4 and F13 were flagged: a round that is open at an upgrade closes once its old devices have been told so, and their examples wait a night |
| c482fd0a | 11 | 20 | the emulator's, of CI | | | **G7, U21**: a step had several turns, which the ledger did not show, and a quick device could step alone beside a slow lane. Mended |
| c482fd0a | 211 | 14 | calm, late, epochs | 76 | 87 | Held, but U21's steps could not yet be judged |
| f2354c2b | 212 | 10 | calm, devices, retrain | 142 | 68 | **P6**: examples that were ordered again were held back and voted on. Mended. The checks took placing for measuring, and an unopened leg for a kept slot |
| f2354c2b | 13 | 4 | clock, clock | 21 | 39 | Held |
| 63208a7b | 213 | 12 | storm, closed, marooned | 58 | 75 | **D1, D3, P6**: under `--files unique`, 51 saved lines of a sorted file were trained again after a lost disk. Mended |
| 908864bf | 214 | 10 | calm, devices, restore | | | Stopped: the rig gave no token to the devices that `restore` names. It now does |
| 908864bf | 215 | 8 | calm, closed, upgrade, devices | 131 | 70 | **U14, U19, G1, R8**: a killed leg was acknowledged with an empty update, and with a pass too many. **F11**: devices ended on a full disk, probably as they started. Both mended |
| 908864bf | 216 | 8 | machines, machines | 9 | 34 | Held |
| e76810f9 | 217 | 14 | early, late, single, blackout | 16 | 107 | Held |
| d5285556 | 218 | 10 | devices, restore, retrain | 145 | 68 | **D5**: two strays trained 330 examples in another task's cluster, just after a third was founded. The audit wrongly called an allowance passed, since it counted unplaced callers |
| d5285556 | 219 | 6 | calm, storm, on SmolLM2-135M | 39 | 23 | **D5, R10**: a task of 64 examples got no cluster. Founding now takes 100, by design, and neither row allows for that |
| ddb6db64 | 301 | 14 | census, closed, operator, damage, devices | 207 | 135 | Held, after correction 1 |
| ddb6db64 | 302 | 12 | early, late, wrong, epochs, retire | 113 | 118 | Held, after corrections 2 and 3 |
| ddb6db64 | 303 | 8 | calm, calm, upgrade, restore, storm | 45 | 82 | Held, but for F4 in 0.1.0's own first night |
| ddb6db64 | 304 | 9 | calm, examined, retrain, window, rolling | 79 | 92 | **F13**: nobody was at work for 76 s, of 75 allowed, under overlapping faults of two store nodes. Corrections 4 and 5 |
| ddb6db64 | 305 | 8 | machines, single, marooned, blackout | 27 | 117 | Held |
| ddb6db64 | 306 | 6 | calm, by `make promises` | 2 | 15 | Held |
| 077f13a5 | 213 | 12 | storm, closed, marooned | 48 | 90 | D1 held. **F10**: `status` did not name a full store disk while a second node was recovering |
| 077f13a5 | 215 | 8 | calm, closed, upgrade, devices | 136 | 63 | Held, but for F4 in 0.1.0's own first night. No device ended on a full disk |
| 077f13a5 | 218 | 10 | devices, restore, retrain | 147 | 75 | Held, D5 too, after correction 3 |
| 077f13a5 | 401 | 24 | census, operator, damage | 86 | 191 | Held. Under overlapping faults one device waited 110 s |
| 077f13a5 | 402 | 14 | early, wrong, late, retire | 78 | 125 | **F10**, as in 213. **D5**: a device's 17 examples, of two tasks, trained in a third's cluster. R10 was flagged for a task that had no examples after its cluster was retired |
| 077f13a5 | 403 | 12 | calm, examined, epochs, window | 80 | 104 | R16 was flagged twice: a small task was held since its loss on the evaluation set rose. The cause was the rig's, and [not the one first guessed](#flags-that-were-the-rigs-own) |
| 077f13a5 | 404 | 10 | machines, single, rolling | 17 | 117 | Held |
| 077f13a5 | 405 | 10 | clock, blackout, damage | 54 | 85 | Held |
| 077f13a5 | 406 | 8 | calm, storm, on SmolLM2-135M | 33 | 34 | Held, after correction 3 |

The nine runs of `077f13a5` ran at once on most of the host, and had every kind of night: 679 faults and 884 acknowledged updates. None was lost or doubled, but for what a restore loses by design.
The longest wait under one fault was 17.2 s. All 38 falsehoods were caught in the records of seeds 13, 202, 212 and 403. R5, D8 and F22 had no case on that commit, and the last two had one each on `ddb6db64`.
A seed does not fix timing, so a seed that holds a second time is weak evidence of a fix.

**U10 is broken in its letter**, which was found by reading, and no probe tries it. When a recount leaves out a last pass, the receipt's examples and tokens are the device's word, capped by what is stored. It was then mended: a version's record has the counts of each leg's last pass, and a recount asks the device for none.

### Corrections to the checks

These flags were the checks' own doing. The checks were changed, and the same records judged again. A second reader, also a model, found each old check wrong, and all the new ones but G6 too loose. With its four tightenings the four records that were kept are judged as before.

1. U2 and V2, from `histories/`, had never met a rollback that mutes an update, which U3 allows. R8 followed from them.
2. G4 took a repeated `Forward` for a skipped step, when the tap had dropped the reply that sent the device back. One that gets a prediction is still flagged.
3. U5 wanted a receipt to end where a version's stored passes do. A recount now leaves out a last pass whose gradient the device never got, so it may be exactly one short.
4. G6 counted devices in the median that had chosen another cluster at the first leg, and came later with a second task. The reworded row does not. By 0.1.0's row that night was a breach: 1,592 against 996.
5. U21 counted such a device towards a cluster of three.

## The rows that had no night

The rig had run only on three copies of each blob, and seven rows had only their authors' tests. Each new check has a planted falsehood, but for `replays_add_nothing`. CI's one run is unchanged.

| Night or option | What it does | Rows |
| --- | --- | --- |
| `--blobs folder` | All three nodes are on one machine. The blobs' disk fills, is unmounted, or misreads every blob for a while | all |
| `--blobs bucket` | SeaweedFS has a namespace of its own. It is killed, paused, or cut off from some nodes, one way | all |
| `blobs` | A storm, and each of those faults together with a node of the ledger killed, paused, or given an old or empty disk | all |
| `thieves`, `rekey` | Keys are replaced, and the tap repeats its device's calls with the old ones | S5 |
| `clones` | Twins share examples, and each has others under the same name | D1 to D3 |
| `trial` | Manual approval, two shares, and then a release, a rollback or neither. It is judged by the operator's commands, not by the ledger's releases | R21, R25 |
| `capped`, `flood`, `reload`, `reorder` | Byte caps; 24,000 hoarded connections; servers added and removed; a held night ordered again | D6, S6, F12, D8 |
| `--set privacy.replace=phone` | Every example has one number, which the tap looks for in each batch's tokens | P5 |
| `overlap` | A store node's disk fills while a second node recovers | F10, F13 |

[Replays](replays.md) weigh nothing, so U3, U5, U14, U16, V9, G6 and G7 judge one by the leg that it replays, or apart. In return U17 and U21 now follow every stored example by its identity:
none is taught twice, and a replay saves none that was not taught. Counts alone would have missed bug 405, whose counts were right.

"Held" is by the checks as they ended. Records that an earlier check flagged were judged again, where that is said.

| Commit | Seed | Devices | Nights | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- | --- |
| dfd5db38 | 600 | 12 | storm, devices | 142 | 77 | Held |
| dfd5db38 | 601 | 10 | calm, examined, retrain | 42 | 78 | P3 was flagged: 2 below |
| dfd5db38 | 602 | 9 | a folder: blobs, blobs, restore | 94 | 103 | Held |
| dfd5db38 | 603 | 9 | a bucket: blobs, blobs, restore | 101 | 94 | Held |
| dfd5db38 | 604 | 8 | secrets: thieves, capped, rekey, devices | 194 | 73 | Flags 3 and 4. After the `rekey`, 0 of 921 calls with stolen keys were answered |
| dfd5db38 | 605 | 9 | clones, storm | 74 | 51 | Nothing lost or doubled. Flags 4, and a first sight of bug 404 |
| 6d8dc20b | 608 | 8 | thieves | 38 | 21 | **S5**: [400](bugs/400-a-replaced-key-reached-its-successors-leg.md) |
| 82b1bd98 | 606 | 10 | trial, trial, trial | 140 | 76 | Held, judged again after 5 |
| 82b1bd98 | 607 | 8 | reload, flood, wrong, reorder | 80 | 108 | Held |
| 82b1bd98 | 503 | 12 | storm, early | 42 | 76 | Held, with G6 by the roll call. The nights on which this seed had broken G6 were not on record |
| 82b1bd98 | 403 | 12 | calm, examined, epochs, window | 85 | 160 | **D2**: [401](bugs/401-a-replay-held-nothing-back.md). R16 was flagged: 1 |
| c63097d4 | 610 | 10 | clones, capped, storm | 86 | 73 | D6 was flagged for two devices with twins, whose calls it counted too |
| 537f1126 | 609 | 10 | devices, wrong, operator | 192 | 87 | **F4**: two rounds never closed, since a replay's passes were dropped with a step that had no company. Mended |
| 537f1126 | 611 | 9 | a folder: blobs, blackout, damage | 94 | 93 | Held |
| 537f1126 | 612 | 9 | a bucket: blobs, blackout, damage | 91 | 113 | Held |
| 537f1126 | 613 | 12 | census, examined, retrain | 46 | 120 | Held |
| 537f1126 | 614 | 10 | secrets: clones, rekey, closed, retire | 125 | 90 | **U17**: [402](bugs/402-a-restore-has-stored-passes-taught-again.md). Flag 6 |
| 5002c6ca | 615 | 12 | early, wrong, closed, late | 119 | 124 | **R8**: the audit took a replay's steps for stale ones. Mended. So did V9 and G7, judged again |
| 5002c6ca | 616 | 9 | thieves, clones, capped | 125 | 88 | The same. **S5**: [403](bugs/403-an-old-disk-revives-a-stolen-key.md). **D2**: [404](bugs/404-a-twin-closes-the-round-on-the-other.md). Flag 7. The fix of 400 held |
| 5e8b56b4 | 617 | 8 | overlap, overlap | 15 | 81 | As 615. F10 held in six cases, and F13 |
| 5e8b56b4 | 609 | 10 | devices, wrong, operator | 192 | 94 | As 615. Every round closed |
| 40ab809e | 218 | 10 | devices, restore, retrain | 145 | 88 | **U17**: 402. D5 and R10 held. Judged again after 8 |
| fe2211f6 | 618 | 9 | a folder: blobs, damage | 88 | 51 | **U16, R8**: a lead stored in twelve bits came back 0.25 to 0.44% off, of 0.1% allowed. It has 16 again |
| fe2211f6 | 619 | 9 | a bucket: blobs, damage | 80 | 56 | The same. **U21, U17**: [405](bugs/405-a-replay-saved-an-untaught-example.md) |
| c388e381 | 402 | 14 | early, wrong | 46 | 90 | **U16, R8**, as 618. D5 and R10 held |
| c388e381 | 620 | 12 | storm, devices | 153 | 81 | **U16, R8**, as 618 |
| c388e381 | 621 | 9 | thieves, clones, restore | 77 | 71 | **U16**, as 618. **U17**: 402 |
| 8d1e1d56 | 618 | 9 | a folder: blobs, damage | 71 | 52 | Held, with the lead in 16 bits |
| 8d1e1d56 | 622 | 9 | a bucket: blobs | 41 | 29 | Held |
| ec14659f | 619 | 9 | a bucket: blobs, damage | 85 | 52 | Held, with 13 replays. One device waited 128 s, with 24 faults near |
| ec14659f | 623 | 8 | thieves | 42 | 37 | Held, judged again after 9. An old disk offered its stolen key, and made a new one |
| ec14659f | 624 | 10 | devices, restore | 114 | 76 | Held. Five legs were replayed across the restore |
| 4bc2586d | 625 | 10 | a folder: blobs | 44 | 26 | Held |
| 4bc2586d | 626 | 10 | devices | 109 | 31 | Held |
| e0cc06a5 | 627 | 10 | a bucket: blobs | 46 | 32 | Held |
| e0cc06a5 | 628 | 10 | restore | 1 | 29 | Held |
| e0cc06a5 | 629 | 10 | a folder: blobs | 16 | 20 | Held |

Bugs 402, 403 and 405 were mended before `ec14659f`. No later run is known to have met the case of 401 or 405 again, so their tests are the evidence.
Trials, floods, reloads, secrets, caps, clones, `retrain` and `rekey` last ran before that commit, and `upgrade`, `machines` and a real model not at all.

### Flags that were the rig's own

1. **R16.** The rig chose a cluster's evaluation set by the usual task of its devices. Two devices whose second task was routes had founded that cluster, so it got the set of damage notes, and was rightly held.
   The guess about serial numbers was wrong: on routes without them, the held versions' losses were 0.01 to 0.20, against the release's 0.45. A set now goes by what the cluster trained.
2. P3 found the start of a device's prompt in the middle of one of the operator's own. Such text is no longer sought. The canary still is.
3. The first thieves held the device's present key, since the rig had removed only its certificate. One took a ticket and never opened it, and the device then waited 64 s. A twin could do the same.
4. Twins are one device, so F13 takes either's word, P4 judges each apart, and V2's histories have one's downloads. F4 counts a twin or a cap as a device's own fault, and R3 a cap. D2 excuses neither.
5. F15 timed a whole `Forward`, 24 s of which had signs of life. One may now pass 30 s only if it fails within 10 s of a fault that silenced its machine.
6. U8 did not know `forged`, which an honest update gets if its receipt is from before a `rekey`. It is allowed only then.
7. D7 blamed SIGTERM for the code of a device that had already ended. F11 now judges that end.
8. U2's histories missed that a restore had undone an update, which was sent after the backup and acknowledged after the last archive was read.
9. S4 flagged the refusal that mends bug 403. It is allowed only for a key that the record shows was replaced, and only if the same token then lets a new key in.

A second reader, also a model, read 4 and the first changes for replays. It has not read 2, 5 to 9, the change to D6, or those to V9 and G7.

## One worker for each machine

The rig had one split server and one engine on each machine, and killed them together. It took the ledger's word for what a step held, which is what [the worker](one-worker.md) put at risk.

| The design's promise | Rows | How it is checked |
| --- | --- | --- |
| A gradient meets only the weights that made it | G1, G2, G7 | With `--witness`, each layer's weights are traced from its holder to every pass, before and after |
| A dead engine costs its passes and no more | U22, G4, U17 | The passes in the engines' sums must be those that the ledger names, by the hashes that devices sent |
| Each pass is bounded | G8 | The length of each engine's sum |
| Two parted machines are never one replica | V8, V9, G1 | `part_machines`, with the checks above |
| A failure in any phase costs only time | all; F3, F17 | An engine stands for 0.5 s before or after one of six jobs, and the rig strikes. `engines` has one fault at a time, `workers` a storm |
| `lend` and the pool work | F12, F11 | The night `lent` |
| The flood is bounded | F14 | Not here |

Stamps alone do not do. In a copy of the source, three mistakes were planted: sums with unheard passes were kept, a worker skipped a layer of every tenth share, and passes weighed double.
**Every older check held, and so did `fleettune audit`** (seeds 806 and 809). The witness found them in 1, 20 and 227 cases.

Up to five runs shared five cores of an overloaded host, so times are high, and SmolLM2's most.

| Commit | Seed | Devices | Workers × split servers | Nights | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b8d3a7c2 | 801 | 9 | 4 × 1 | storm, machines | 37 | 34 | Held. With 80 examples, `machines` ends after one fault |
| b8d3a7c2 | 802 | 9 | 1 × 3 | workers | 6 | 30 | Void: the new faults raised errors in their threads. Such an error now fails a run |
| b8d3a7c2 | 803 | 9 | 2 × 2 | engines, three times | 18 | 159 | Held. Finding 470 |
| b8d3a7c2 | 804 | 9 | 1 × 3 | workers, twice | 70 | 77 | Held |
| b8d3a7c2 | 805 | 9 | 1 × 2, and one lent | lent | 2 | 49 | Held |
| b8d3a7c2 | 807 | 6 | 2 × 2 | on SmolLM2-135M: workers, engines, engines | 55 | 57 | **F3**: 472, and one pass of 31 s. **F17**: 473, and twice nothing was saved for over 80 s. The unnumbered ones were not traced |
| a43dbf19 | 808 | 9 | 2 × 2, on one machine | workers, twice | 84 | 79 | Held. Under overlapping faults one device waited 94 s |
| 6987efea | 810 | 9 | 1 × 3 | engines, twice | 18 | 170 | Held |
| d551248e | 811 | 72 | 2 × 2 | late | 43 | 101 | **F3**: a device waited 34 s for company, with no fault near. No cluster had over 27 devices, too few for rehearsers to give way |
| d551248e | 812 | 8 | 4 × 1 | clones, rekey | 47 | 41 | **F13**: after the restore, the round closed on one twin's word, while the other had been shut out for three minutes. Its examples waited a night |
| d551248e | 813 | 4 | 4 × 2 | machines | 7 | 14 | **R7**: at a load of 700, one split server was killed as it started, and the other never came up. Probably 470 |
| d551248e | 13 | 4 | 4 × 1 | clock, clock, of CI | | | At that load, **R7** called an aggregator down. **F11**: a traceback of a step's call that had passed its deadline, on a clock five hours behind |
| b8d3a7c2 | 702 | 9 | 4 × 1 | calm, upgrade | 1 | 43 | Held |
| b8d3a7c2 | 702 | 9 | 4 × 1 | storm, upgrade | 41 | 50 | **U17**: [471](bugs/471-a-leg-cut-off-before-an-upgrade-is-taught-again.md) |

- **470.** A paused head was not killed: after 15 s the split server that had started it killed itself. A socket's peer is whoever last listened on it.
- **472.** A device that could not reach a machine was sent to its split servers in turn, since it avoids only the last one.
- **473.** Saved updates waited 64 and 104 s for a version, since each new replica starts the 40 s afresh.

The longest stall of a working device, in seconds. Each is of one fault; pauses and cuts last 35 s.

| | One worker (810) | Two (803) | Two, SmolLM2 (807) |
| --- | --- | --- | --- |
| No fault | 3.8 | 2.9 | 29.5, for a cluster |
| An engine killed; paused | 4.8; 9.3 | –; 2.3 | 8.9; 30.7 |
| All engines killed; paused | 1.9; 4.9 | –; 2.1 | 10.2; 11.6 |
| The head killed; paused | 4.8; 21.0 | 1.6; 17.1 | 24.3; – |
| A split server killed; paused; cut off | 5.1; 10.0; 9.5 | 4.1; –; 18.9 | 11.6; 6.9; – |
| All of a worker's split servers killed | 8.5 | 5.2 | 17.5 |
| The whole worker killed; paused | 8.9; – | 9.1; – | 13.9; 23.7 |
| Its machine off; frozen; cut off | | 4.5; 8.7; 16.5 | 14.9; 17.1; 30.6 |
| The machines parted | | 22.2 | 18.1 |
| An aggregator killed; paused | 2.2; 8.4 | | 11.8; – |

A split server that is cut off from its owner holds a `Forward` for 15 s after its last roll call. One whose own ports are cut is still heard in the store, and is sent more devices.

### A third reading

A model that wrote none of them read every change to the checks since the first corrections.

| Check | Finding |
| --- | --- |
| F13 took either twin's word | **It excused bug 404.** Each twin that has called must now be done |
| U8 allowed `forged` after a `rekey` | **It excused a false reason**, which has been mended. Taken out |
| F4 and U17 passed over a cloned device | Also in the nights before it was cloned. No longer |
| S4 let a replaced key be refused if its token had worked | Also if that was earlier. A new key must now get in afterwards |
| U21 let any slow step make up a quorum | Its devices are now counted. A replica's last step is still not judged |
| P4 judges twins apart, and forgets with a disk | A real breach, and a known issue. The list now says so |
| G4, G6, G7, V2, V9, U2, U5, D6, D7, F15, P3, R3 | Sound. U5's room for one pass is closed by U10 and U19 in the rig |

An upgrade's run had failed on F2, F3 and F4 in the night that 0.1.0 ran. That did not recur in two runs of its seed, but U17 was flagged three times there.
The rig was wrong to hold the old release to these rows, which nothing can now mend. They are judged from the upgrade's start, and every other row throughout.
A second reader, also a model, found that this excuses nothing of the new release. The line is drawn before any of its servers or devices runs. A wait that ends after it is judged, later closes
owe the earlier nights' examples too, and the old release's passes still count as taught: seed 702, judged again, loses three flags of U17 and keeps that of bug 471.
But in seeds 702 and 906 the round had closed before any upgraded device began, so `storm,upgrade` need not put the new release under a fault. Add a storm after it.

## After the changes for speed

Since the runs above, devices got their own HTTP/2, a reserve in the byte cap and a way to tell twins apart. Passes got fractional sizes and trays, holders began to encode versions, and the kernels changed.
Three runs shared seven cores of an overloaded host. D6 now counts a device's calls for the next round too.

| Commit | Seed | Devices | Workers × split servers | Nights | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c2e0bad7 | 901 | 9 | 1 × 3, and one lent | workers, lent | 27 | 41 | Held, with 512 steps witnessed |
| c2e0bad7 | 902 | 9 | 2 × 2 | engines | 10 | 87 | Held. The data ran out after 6 of the 19 kinds of fault. One device waited 41 s, when both workers were parted from the store's majority for 35 s |
| c2e0bad7 | 903 | 8 | 4 × 1 | clones, capped | 69 | 35 | Held, but two of three capped devices slept through the round, which left D6 one case: [474](bugs/474-a-capped-device-forgot-the-opening.md) |
| a4492aba | 904 | 6 | 1 × 2 | on SmolLM2-135M: workers | 38 | 17 | Held, with 39 steps witnessed. Most passes were large enough for a tray. Under overlapping faults one device waited 61 s |
| a4767e5a | 906 | 9 | 4 × 1 | calm, upgrade, storm | 40 | 45 | Held. The round closed 6 s before the upgrade, which was therefore not in mid-round |
| a4492aba | 905 | 9 | 2 × 2 | engines | 27 | 223 | **F4, D2**: [475](bugs/475-recurring-examples-are-taken-for-another-task.md) |
| cc023cb0 | 907 | 8 | 4 × 1 | calm, capped | 40 | 29 | **F4, F13**: 474. **F4** in the calm night too: a task of 89 examples got no cluster, and three devices kept them for the next night |
| ccb0d241 | 908 | 9 | 4 × 1 | storm, upgrade, storm | 45 | 58 | Held |
| ccb0d241 | 909 | 9 | 1 × 3 | workers | 17 | 30 | Held |
| ccb0d241 | 938 | 9 | 2 × 2 | engines | 7 | 103 | Held |
| ccb0d241 | 1030 | 9 | 2 × 2 | engines | 7 | 78 | Held |
| ccb0d241 | 910 | 9 | 4 × 1 | calm, upgrade | 3 | 57 | G6 and R18 were flagged, both by the rig's own fault |

### Seed 910, read again

A second model judged the record afresh. It was the first upgrade that fell late in a cluster's night.

- **G6.** The roll call fixed 1,548, no leg had more, and the largest pull was 1,515, with the old release's passes. The check took the first leg's allowance for the cluster's,
  but that leg was in the night's last third, which lowers its own device's: to 966. The check now goes by the roll call. It also flags a leg with none, and a device's lowered allowance that rises again, which the old one missed.
- **R18.** Three devices ended with the code of the tap's own kill, and the rig restarted nothing during an upgrade. Two had been refused as too old by then; the third died while no server ran.
  The check is unchanged. The rig now starts such a device again, on the old release.

## The list against the design

The design lets eight rows be reworded, and no other be weakened. Each row was compared with that of 0.1.0, by a model that had changed none.

| Row | Finding |
| --- | --- |
| D5 | Its words are unchanged, and allow no example in another task's cluster. But the rig has always passed over 16 in a leg, so "held" means no more than that. Seeds 903, 907 to 910 and 1030 had none in 76,000, of tasks that are easy to tell apart |
| D5's test of two files | After a cut fell six examples early, its bounds went from 82–98 to 87–103, round a true 95. They are as wide as before, and now rightly centred. But that run had found a breach, which was then listed as a limit. It is a fault: the task changed with the file, which a device can see |
| F4 | It rightly has no exception for a task of under 100 examples: only company and the allowance may be added. A refusal as `fits_no_cluster` loses nothing, but breaks the row, and the rig goes on flagging it |
| F8 | Weakened for a folder or a bucket, though it is not among the eight. The design asks for those stores, and the changelog has the step. It matters that `init` chooses a folder for one machine |

## The kinds that had run least

Four runs shared four cores of an overloaded host, with nine devices each, while the last fixes were landing.

| Commit | Seed | Nights | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- |
| 3a73fcee | 1100 | trial, thieves, restore | 96 | 76 | **D2, D3**: 65 examples were lost, by [580](bugs/580-a-restore-made-a-device-erase-its-examples.md). **F4**: a task of 43 examples. Flag 1 |
| 3a73fcee | 1101 | a folder: census, examined, retrain, blobs | 97 | 78 | **F11**: [581](bugs/581-up-ends-if-the-blobs-disk-is-missing.md) |
| 3a73fcee | 1102 | reload, wrong, reorder, operator | 121 | 86 | Held |
| 3a73fcee | 1103 | calm, upgrade | 4 | 58 | Held |
| e2571673 | 1104 | a bucket: flood, blobs, retire, rekey | 91 | 65 | Held |
| by a60873fd | 1105 | secrets: early, epochs, window, blackout | 90 | 118 | **F2, F3**: two devices waited 335 and 353 s with no fault, by [582](bugs/582-a-device-waits-for-company-that-cannot-come.md) |
| by a60873fd | 1106 | marooned, overlap, rolling, damage | 52 | 119 | Held |
| by a60873fd | 1107 | machines, late, closed, clones | 88 | 73 | Held, but for flag 2 |
| d8899c39 | 1108 | six devices on SmolLM2-135M: workers | 38 | 13 | Held |
| d8899c39 | 1109 | devices, capped, single | 141 | 74 | **F4, F13**: [583](bugs/583-one-lost-call-held-a-round-open.md) |
| d8899c39 | 1110 | a folder: clock, clones, storm | 91 | 61 | Held, but for flags 2 and 3 |
| 8c69cefd | 1100 | as above, with 580 mended | 91 | 57 | **F4** as before. The restore withdrew no key, so the fix was not tried |
| 8c69cefd | 1111 | storm, upgrade | 37 | 48 | Held |
| 8c69cefd | 1112 | clones | 44 | 24 | **R10, D2, D3**: a task of 154 examples got no cluster in two nights, since its witnesses had 94. Three devices kept 140, and 14 trained with another task. Also [584](bugs/584-stray-twins-repeat-the-census.md) |
| before 4e9ae384 | 1113 | storm | 22 | 14 | Held |

These flags were the rig's own. A second model read each change, and those for seed 910, and found them as strict.

1. U12 took version 0 for a release, and wanted it better than the base model. It must now equal it.
2. U9 wanted a twin's update answered before the other twin's next ticket. It now goes by that machine's own. All three were answered, and the records now pass.
3. R3 looked for a release on the first twin's disk, though the other had trained that cluster, and had fetched it. It now reads both disks. Seed 1110 has only one, and cannot be judged again.

## The last check

Seventeen runs of `make promises` on `5ee9d35e` had every kind of night. They ran at once on 15 cores, which was too many: those were saturated, so times are high.
Nine devices each, and no check was changed afterwards.

| Seed | Nights | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- |
| 1201 | six devices on SmolLM2-135M: workers | 33 | 11 | Held |
| 1202 | engines | 10 | 83 | Held. The longest wait was 14.8 s |
| 1203 | calm, capped | 41 | 48 | **F4, F13**: the round waited for a device that was not heard from, as in 474, and for one with no company |
| 1204 | census, examined, retrain | 47 | 80 | **F2, F3, F4**: two devices were refused as `fits_no_cluster` in the first night, one after 363 s, and a third waited 44 s. **R7** |
| 1205 | storm, upgrade from 82db1b2, storm | 75 | 59 | **F16**: no log shows five legs freed. **R3**: after the storm one device lacked its release |
| 1206 | secrets: early, epochs | 41 | 42 | **R7** |
| 1207 | trial, window | 77 | 42 | **F13**: nobody was at work for 97 s, in a storm. **F10**: `status` did not name a full disk |
| 1208 | reload, wrong, reorder | 81 | 92 | Held |
| 1209 | a bucket: flood, blobs, rekey | 60 | 77 | Held |
| 1210 | a folder: blobs, retire | 87 | 63 | **D2, D3, R10**: a task had no cluster after the retirement, and one device was refused as `fits_no_cluster` with 63 examples untrained. **F10**: `status` once did not name the full disk, and once advised raising `store.max_gb` for it |
| 1211 | thieves, restore | 50 | 61 | Held |
| 1212 | marooned, overlap, rolling | 11 | 81 | **F2, F3**: a device waited 66 s of the 75 for which a machine was cut off from the other servers. A coordinator answered it for 61 s with no ticket and no reason. **F10**, as in 1207 |
| 1213 | late, closed, clones | 103 | 69 | **F4**: a device with 97 examples was refused as `fits_no_cluster` in the first night |
| 1214 | single, blackout | 11 | 63 | Held |
| 1215 | devices, damage, operator | 172 | 75 | **F4, F13**: the first round did not close, while devices waited for company and for a cluster, as in 582. **F2, F3**: one waited 118 s |
| 1216 | machines, clock | 31 | 47 | **F4**: a round closed with 643 of a device's 800 examples saved, after it had lost its disk. It had parked the rest as unsure. **R7** |
| 1217 | workers, lent | 38 | 70 | Held |

No row of saved updates, versions, gradients or security was broken, nor of privacy but P2. In each breach of R7, one `status` called a store node down with no fault near.
**None of these breaches has been mended, or traced into the source.** Load may explain those of time and of `status`, but that was not shown.
