# First checks of 0.4.0

A model that wrote none of this release's source checked it against [the promises](../docs/promises.md) while its changes were landing. The changes are those since `31694c16`, which is 0.3.0.

**It found one fault, in three forms: a clone that was given its own name trained its original's lines again.** All three are mended, and their trials were run again. Nothing else was lost, or acknowledged twice against the manual.
The machine was overloaded, and runs shared three cores, so no time here is a measurement. Every run had the small model.

## What the changes promise

| Change | Promise | Rows |
| --- | --- | --- |
| Voters' tickets | A night is not released past a voter that has a ticket and is unheard. A sound night is not held | R1, R16, R28 |
| Links | `adapter` comes back to its task after a lost or old disk, and moves only to a named or confirmed one | R19 |
| Rebases | A new cut keeps every adapter. Any other trains again only from `--from-round` | R27 |
| Lists of lines | Each line is acknowledged once or reported, through edits, lost disks, a restore and an upgrade | D1 to D3, U17, R6, R17 |
| One folder for a name | The older folder is fenced, stays so, and keeps its examples | S7 |
| Secrets | A rule that changed most of a task makes its night wait | |
| Fields and feedback | A line with an unknown field waits, and is then trained once. A rejected answer is never learnt | D12, D13 |
| Templates | Each turn is trained after the prompt that is served for it, and the line counts once | D14, U4 |
| Pacing | Late devices that make a quorum train | F4, F5, F22 |

## The promise check

Each run had eight or nine devices, and discovered its tasks unless it says "declared". The first two came before the lists of lines, and the last three after all fixes but one.

| Seed | Source | Nights | Faults | Examples | Result |
| --- | --- | --- | --- | --- | --- |
| 4101 | `dc5c5a8d` | late, wrong | 68 | 3,196 | Held in these two nights. It was then cut short: see below |
| 4102 | `bcb16563` | clones, operator, closed | 102 | 2,991 | **S4 broken**, twice |
| 4103 | `0bdfe3f0` | From 0.3.0: closed, upgrade, devices | 129 | 5,058 | Held |
| 4104 | `1907af5c` | devices, clones, machines | 150 | 3,146 | Held |
| 4105 | `8213d942` | restore | 1 | 1,089 | Held |
| 4106 | `23d16daa` | Declared: clones | 22 | 1,186 | Held |
| 4107 | `23d16daa` | calm, devices | 96 | 1,892 | **F4 broken**, three times |
| 4108 | `23d16daa` | Declared: storm | 16 | 1,322 | Held |

- **S4** was the product's, and harmless. A running device that was fenced showed its used token again, and was refused. Since `beaaa2dc` it does not, and 4104 had no such call.
- **F4** was a stated limit. An undeclared task had 68 examples on its first night, where a cluster needs 100. Its devices were refused as `fits_no_cluster`, and D2 shows that nothing was left out in the end.
- **4101** was stopped early in a third night, `clones`, since the rig did not yet know of fences. Its whole record has the breaches of a run that is cut off, such as legs that were never archived. Its first two nights alone have none but G8, which the whole record holds, and whose engines' notes cannot be cut by time. Nothing searched its disks for text.

No run had a case of D6, D8, F12, F22, P5, R5, R11, R21, R22, S5, S6, U7 or U13. No update was carried.

## By the manual

These used the real commands on one machine, with declared tasks. Each device's position in the ledger was compared with the lines that it was given.

| Trial | Source | Result |
| --- | --- | --- |
| A night ruins two voters of seven. One is killed and one frozen as they get their tickets, and then the coordinator is killed | `dc5c5a8d` | `incomplete`. The next night is held once they vote, and they keep their adapters |
| A new cut, and a night after it | The same | All seven keep their adapters, and each line counts once |
| Lines that wait for a field, in files, the queue and the inbox. Then `ignore_fields` names it | The same | All 160 are trained or held back once |
| Of each 100 rated answers 80 are wrong: 60 have a thumbs-down, and 20 a correction | The same | The thumbs-down are left out, and the release is right on 38 of 40 |
| `phone` changes two thirds of a night | The same | `masked`, and released by `secrets --keep` |
| `rebase --from-round 3` to a lower rank | The same | Exactly that round's 243 examples are trained again |
| Two devices change task, and one names it. Both get old disks, and then empty ones as the coordinator is killed | `bcb16563` | Only that one's link moves, and both links come back |
| A night of only thumbs-down | The same | No new version |
| Three exchanges under a template that drops earlier reasoning, with a killed split server | The same | 800 lines count once. transformers gives each turn's exact answer, 60 of 60 |
| The same under `privacy.epsilon` | The same | 800 lines count once, and the audit passes |
| The only split server is killed at the first voter's ticket | `8213d942` | A sound night is released, and a ruinous one held |
| Six devices for five nights: files are appended to, rotated, compressed, copied and sorted, disks are lost or put back in mid-leg, and a server is killed each night | `0bdfe3f0`, `8213d942` | 11 of 12 histories end at exactly their lines. The other sorted files under `--files append`, which is a false declaration, and had 107 twice |
| The same under `privacy.epsilon` | `8213d942` | All six end at exactly their lines. The ledger cannot show whether one was taught twice |
| A folder is copied while 100 lines wait. The clone saves them, and the original is then given a new name | `dc5c5a8d` | **180 acknowledged** ([2200](bugs/2200-a-parted-clone-trained-shared-lines-again.md)). 90 on `0bdfe3f0`, since a tenth are held back |
| The two are parted before either trains | `bcb16563` | **180**. On `8213d942`, 90, and 100 are parked |
| The clone gets a new key before the original is parted | `1907af5c` | **180**, with a warning. On `54b9e1fe`, 90, and 100 are parked |

Three lesser finds are in [the known issues](../docs/known-issues.md): `status` says that a parted or rebased device "found no usable example", `append` does not ask about a rewritten file whose former state has a copy, and a sorted stretch can keep another task's examples waiting.

## Tests that check less

Most changed tests follow a design that went, and their scenarios have new tests. These are the ones that became less strict.

| Test or check | What it no longer holds |
| --- | --- |
| The rig's night `clones` | Two folders no longer train at once. R3 skips what a twin trained, and F13 reads only a name's last check-in. Clones had also lost their own examples, which `1907af5c` gave back. No night parts a twin under a new name, which is where 2200 was, and D3 no longer says "cloned" |
| The rig's stalls (F2, F3) | A refusal for want of company counts as a rest, so a wait with one is no stall. F4 judges it, more strictly than before, but skips a device that has lost a disk or had a twin |
| The rig's F4 | It allows 16 held-back examples a night where it allowed 8, as the new default does |
| The rig, `tests/support/` and the adapted reproductions | They set `discover_tasks = true`, and test sites set `files = "append"`. So few of them run a small fleet's defaults. The rig has since gained `--declare`, which two of these runs used |
| `test_pace.py`, `test_stepper.py`, `test_idle_owner.py` | A dawdler may set the pace of a cluster of under eight, and slow lanes are tried only in large ones. F5 was narrowed to match |
| `test_company.py` | One false claim may shrink a small cluster's passes to 1, where the bound was 4. Latecomers that make a quorum now train with no rehearsers, which was refused. So three stolen devices can, and only the verdict stops them |
| `test_verdicts.py` | One liar of five now delays a sound night. The test that a cluster does not await a lone device that has left it is gone |
| `test_votes_through_outages.py`, now `test_silence.py` | It has no case of a lost split server or of repeated losses, only a slow voter. The trial above was the only check of the first, until `b33b5f87` added it |
| Tests with `d0_is_a_twentieth` | They raise the share of unheeded objectors to a fifth, so that a night is released past one of five. Their assertions are unchanged, but no shipped setting gives that fleet. Since `b33b5f87` they have twenty devices, and the shipped share |
| `test_spent.py`, `test_differential_privacy.py` | After a wipe they expect fewer lines to be parked. They now count that each is taught once |
| `test_following.py`, `test_device_folders.py`, `test_former_name.py` | A mended file now asks about its saved lines. A disk that is lost before its first round after an upgrade parks everything, where the bookmark knew its lines. A depot's machine that loses all its notes is known only by `--name`, and its reproduction was given one |
| `test_declared_tasks.py`, one task behind another | **Its examples were shuffled when `3d304222` landed.** In their first order, none of its 216 trains after both tasks are declared, not even the 96 of the task in front. Nothing is lost, and the manual says that such a stretch waits. But the device's log still asks for a task to be declared |
| `test_clustering.py`, stock answers | It no longer expects a second centre, and now checks that nothing waits |
| Five expected failures in `test_census.py` | Three pass by declaring their tasks, and two by accepting a question in `status`. Discovery itself still fails those cases |
| `test_former_task.py`, now `test_links.py` | It is as strict, but has no case of a move while no split server answers |
| `test_outdated_answers.py`, now `test_rebase_choices.py` | Nothing checks that a rebase leaves changed answers out, since the operator now gives the round |
| Three reproductions about releases | They were given an evaluation set, so that a night passes its objectors |
| Expected failures of 48, 412, 1026, 1123, 1351 and 1565 | They now pass by asserting the limit. The behaviour that they asked for was not built, but for 1123 with three devices |
| Two reproductions of depots' names | Their set-ups accept 240 or more examples for exactly 285, and 80 for 90, since more are held back. The reproduction of weak devices gives them 112 MB for 114 |

The diff was read up to `dc5c5a8d`, but for `tests/model/` and new files. Of later commits, those of the lists, the coordinator's tests, the rig and all after `8e3de769` were read. The last changes to `test_mishaps.py` and `test_tasks.py` are as strict as before. Deleted files, `test_clones.py` and `test_held_back.py` were compared by their tests' names.

## Not tried

- `f6077784`, which was only read, as no run here changes a device's `--field`. The same goes for the fix in `23d16daa`. Both mend lines that were trained twice when copies met new fields, so that is where to look next. Reading them showed no fault.
- A real model, a fleet of over nine, or a panel of over 50 voters. So neither the checked census nor pacing by real passes met the sizes that they are for.
- Lists in a bucket or a folder, on a damaged store, through `rekey` or `retrain`, or near their limit of size. A disk that is lost after a restore.
- Upgrades from 0.1.0 and 0.2.0, `privacy.regions`, end tokens, and outside services.
- A link to a cluster that was discovered and not confirmed.
