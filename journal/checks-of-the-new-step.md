# Checks of the new step

A model that wrote none of these changes checked them against [the promises](../docs/promises.md) while they were landing. The changes are those since `061b375e`: one lane, a quota, several passes of a leg in a step, passes that fit a deadline, a prediction of 16 tokens, and engines that pull.

**No update was lost or counted twice, and no gradient moved other weights than had made it.** It found three ways in which an honest device was kept out of its cluster's steps, and one false alarm of the audit. All four are mended. It also found one cost, which stays as a limit.
The machine was overloaded and all runs shared five cores, so no time here is a measurement, but for those in simulated time.

## What the changes promise

| Change | Promise | Rows |
| --- | --- | --- |
| One lane | Every gradient moves the weights that made it, and a step has its quorum by itself | G1, G7, U21 |
| A quota, and up to four passes of a leg | A sum has exactly the passes that it names, and a leg's stored passes are its first | U5, U22, G4 |
| The same, and haste | A device pulls no more than its allowance, and a private example is in one pass | G6, G8 |
| A budget for long waits | A device of up to 21 s has its turns, a slower one has them at the end, and none stalls the others | F4, F5, F17 |
| Fitted passes | A device whose link turns slow goes on, and loses nothing | D1, F4 |
| 16 tokens | A model with `logit_cap` still learns, and a repeat gets the same reply | G3 |
| The audit without lanes | It catches what it did, and raises no alarm over a store of 0.3.0 | R8, R17 |

## What it found

| Bug | What happened | Now |
| --- | --- | --- |
| 2300 | A device with gradients of 23 s saved nothing in eight minutes while one other device was frozen in mid-leg. Without the frozen one it saved its first example after three | Mended in `035fa60e`. It saves its first within three minutes |
| 2301 | A quick device whose link stalled for two gradients of 25 s had no pass in the next 120 s, where the others had 348 | The same. It has 198 |
| 2302 | A device of 10 s had five passes in 150 s alone, and none beside one of 2.5 s | The same. It has four |
| 2303 | `audit` called promise 1 broken when a disk was wiped as its last update was sent. The device had counted two rows as held back, which its replay rightly took | Mended in `0e75338a`. The same device met the same case again, and the audit held |
| 2304 | In a cluster of 20, three honest devices with gradients of 0.3 to 1.4 s cut a quick one's passes in 25 s from 113 to 21. In 0.3.0 it had 125 and 124. The slow ones have 21, where they had 19 | [A limit](../docs/known-issues.md#limits) of clusters with up to 64 legs |

2300 was shown with the real commands, and 2303 in an emulated night. The others are in the simulated fleet of `tests/support/simulation/`.
The tests had missed the first three since they had one very slow device at a time, which stayed as slow as it began, and no silent leg beside it.

Two lesser finds are in the known issues: a long wait that goes on after quick devices have come back, and a file whose feedback is edited as it is rotated.

## The promise check

**`make promises` never reaches a quota or a leg's second pass**, since those need over 64 legs in a cluster, and it has 30 devices. Nor is a device slow in a cluster of under eight.
So the runs that say "patched" had a checkout in which both begin at three legs, the least quota is 8, and three devices in ten have a delay of 1.2 s. "Several" counts the stored steps with more than one pass of a leg.

| Seed | Source | Night | Devices | Faults | Examples | Several | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7002 | `a8598367` | storm | 10 | 35 | 3,418 | | Held |
| 7003 | `c70489d8`, patched | relays | 10 | 53 | 30,840 | 54 of 768 | Held |
| 7004 | `4418fc46`, patched | workers | 10 | 36 | 13,518 | 17 of 608 | Held |
| 7005 | `4418fc46`, patched | devices | 9 | 93 | 3,039 | 5 of 204 | Held |
| 7006 | `ca6f345a`, patched | late | 10 | 16 | 2,403 | None | Held |
| 7007 | `a3fb4b8e` | closed | 16 | 40 | 2,712 | | Held |
| 7008 | `3765912e`, patched | relays, with split servers that pass orders on | 10 | 35 | 6,040 | 6 of 199 | Held |
| 7009 | `363358a5` | workers, on one worker | 9 | 39 | 6,714 | | Held |
| 7010 | `33ae9785`, patched | workers | 10 | 39 | 5,748 | 6 of 219 | Held |
| 7011 | `33ae9785` | storm | 9 | 41 | 1,950 | | Held |

Seed 7001 was stopped before its first night, to make room for a patched run. Each run ended with the calm night `last`. Seeds 7002 and 7009 discovered their tasks, and the others declared them. The last two came after the step's last change. A few lines of `device/examples/` changed later, and no run had those.

## Large clusters

These are emulated nights of 110 devices with one task, on the source as it is, with `--slots 64`. The audit and `python -m tests.promises check` judged them.

| Seed | Source | Trouble | Several | Result |
| --- | --- | --- | --- | --- |
| 7101 | `c70489d8` | Eight faults of engines, workers, split servers and owners. Devices were slow, late, silent, deaf, wiped or hostile | 35 of 96 | The check held. **The audit raised 2303** |
| 7102 | `4418fc46` | The same, under `privacy.epsilon` | 19 of 91 | The audit held. Its 3,087 examples were in 3,087 passes, by the ledger and by the engines' tallies. The check **flags U2 and U14**, since it does not know that a private device's update is zero |
| 7103 | `4418fc46` | Four thieves: greedy, boasting, dawdling and abandoning | 40 of 147 | The audit held. The greediest pulled 288 of its allowance of 400, and no device had over 14% of a step's passes. **The check failed to run**, since a thief's history lacks a field |
| 7101 | `33ae9785` | The first again, after the fixes | 29 of 107 | Both held |

In the simulated fleet, seeds 7200 to 7223 had four turns, with and without a quota. Orders were lost, doubled and late, processes restarted, and devices were late, silent or dawdling. Engines were also killed 190 times just as a leg's later pass was taken. Every layer had exactly the passes that were named.

## The audit

Seven falsehoods about a leg's later pass were planted in the ledger of 7101, and each was caught: a pass that is unnamed, invented, named twice or under another turn, a last turn as a step of its own, other weights, and too great a weight. The ledger as it was passed.

A deployment of 0.3.0 trained two nights with two slow devices of ten, which took ten slow steps. It was then upgraded. The audit of its archive found no breach, and says "not checked" of those steps and their replicas' quorums. All examples were saved before the upgrade, which was meant to come in mid-round.

## By the manual

| Trial | Source | Result |
| --- | --- | --- |
| A device's gradients take 4 s from its sixth pass on, and recover after twelve | `013969d6` | Four were late. Its 300 lines count once |
| A night of a small random Gemma 2, Qwen 3.5 and LFM2, each with a killed split server | `013969d6` | Each line counts once, the night is released, and `ask` and PEFT give the right answer four times of four |
| A declared task lacks two labels. Devices have one of them in 5% of their lines, in their last 40, in two thirds, or only those | `c70489d8`, `a3fb4b8e` | The first trains. The others wait, and `status` names them and says what to do. After a new declaration each line counts once |
| Verdicts are edited and corrections added, and the file is then compressed under a new name | The same | The corrections and new lines train once. The other 75 saved lines are asked about |
| 150 random histories of corrections, appends, rotation, compression and wipes, in one process | `4418fc46` | No answer is trained twice, or left out unasked |
| A depot's devices have no `--name`. Two are wiped, one of them with its notes, and a new one comes | `4418fc46` | All three are refused with what to do, and one that had joined goes on. After that advice each line counts once |
| The optimizer's new roots, for sizes from 1 to 256, any rank, and scales from 1e-22 to 1e15 | `013969d6` | Within 0.14% of those from eigenvectors in float64 |

## Tests that check less

The names of 27 tests had gone by `c70489d8`. Those of forks, slow steps and their merge went with the design. Each user's scenario among the rest has a successor, and these are the ones that became less strict.

| Test | What it no longer holds |
| --- | --- |
| A dawdler in `tests/split/test_pace.py` | It could lengthen steps by half. It may now double them, or treble them if it answers just in time |
| The same scenario in `test_step_protocol.py`, which is new | Its baseline has a slow device already, so it cannot see 2304 |
| `test_a_worker_takes_no_part_in_a_step_at_weights_that_it_lacks` | It asserts that the old step takes no pass, and no longer that the worker carried it out |
| `tests/support/quorum.py` | Its slow devices take 25 s, where they took 100 at first |
| The audit's test of slow replicas that are too old | Nothing checks that of an upgraded store now |
| The shared row of Qwen 3.5 in `tests/support/families.py` | Its norms have an epsilon of 0.02, where the published one is 1e-6. That one is tested only in float32, so nothing holds the usual int8 arithmetic to PEFT with it. The night above had 0.02 too |
| `test_kernels.py` | The C may have 1,300 lines, where it had 1,000. The int8 head's gradient is checked on average over its draws |

`test_a_file_that_looked_like_a_copy_in_progress_is_new_once_it_differs` has two successors, which are as strict. The behaviour changed: the lines with which such a file begins now wait for an answer, also under `--files append`, and both answers are tested.
The tests of `4fe479a8` keep their limits for a sure prediction's gradient and loss, and still refuse what is not finite. `test_recovery.py` now waits for a gauge that it read once, which is sound, since a follower may lag and the wait fails after five minutes. `rules.lock` no longer has rules 7, so nothing guards those until `make rules-lock` is run for the release.
The tests of the owner, the split server, the audit and the promise check were read as they were at `c70489d8`, and so were those of `035fa60e`. Of `tests/model/`, only the files with deleted tests and those of the head were read.

## Not tried

- `make promises` as it is shipped, with 30 devices and six nights. No run had a case of F5, F10, F12, F17 or F22.
- A real model, a GPU, or more than 110 devices. So neither memory by queued bytes nor haste met the sizes that they are for.
- What slow devices learn, and what 16 tokens or a quota cost in loss.
- One private example's influence on the weights. Only its single pass and that pass's weight were checked.
- An honest device of over 25 s with the real commands, or an upgrade in mid-round. An old replica whose only slow step was lost could make the audit report a step without its quorum, falsely. That was only read.
