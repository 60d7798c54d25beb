# The runs that check the promises

These are the runs up to release 0.1.0. [Later ones](promise-check.md#runs) used the harness in `tests/promises/`.

[The list of promises](promise-results.md) was checked by a model that wrote none of the code, with a program that was kept apart from
this repository. Four machines run `fleettune up` with the settings that `init` writes: 13 servers, in network namespaces on one
host. Each device is a `fleettune device` process. Every call that it makes is recorded outside its disk, and a third of the devices
also send stale, repeated, poisoned and forged requests, lose replies, and die around a hand-in. The record is then judged, row by row.

A seed fixes the data and the list of faults, and not their timing. Which version holds an update, and with what weight, is the
archived ledger's word. Disks are in memory, so no fault loses an unsynced write. No clock is wrong, and no disk is slow.

| Night | Has |
| --- | --- |
| storm | Overlapping kills, pauses, power cuts, cut links and full, old or empty disks, of servers and devices |
| closed, window, retire | A storm, in which the round is closed early, its window is too short, or a cluster is retired |
| operator, wrong | A storm, with a revocation and a rollback, or with one task's labels shuffled |
| single | One server fault at a time, each of 40 s |
| devices | Faults of devices only, several a second |
| marooned | An owner's machine cut off from the other servers for 75 s |
| blackout | Two store nodes down, then all disks full, then the power cut everywhere |
| early | No fault, but the devices with most data call first |
| rolling | `fleettune restart` on each machine in turn |
| calm | No fault |
| restore | A backup in mid-round, which is later restored |
| limits | Four nights with no fault, for P5, D4, D6, S3 and F14: secrets, a copied file, a device's three limits, three devices that spoil their requests, and then a flood of 500 more, which are threads |

From seed 61003 on, a night may have more, after a plus:

| Plus | Has |
| --- | --- |
| damage | Flipped bits, zeroed pages, and cut or lost files on one store node. If `scrub` names it in the morning, it is emptied, as the runbook says |
| reload, declare, backup | In mid-round: servers added and removed; the three tasks declared; four backups and trims |
| close, revoke, rollback | An early close; and then, while carried updates wait, a revocation or a rollback |
| clone, copy | Two devices cloned, each clone with lines of its own; a saved file copied beside itself, less one line |
| garbage | Spoilt and huge messages, and calls to the store's ports, with a device's keys |
| thief, late | One device calls once the rest have finished, with one made-up label for everything, or honestly |
| owner, judge, dark | All aggregators killed twice in the tail; all coordinators killed as the night is measured; the power cut everywhere at both times |
| shut, sack, rewind | In the tail: the round is closed; the thief is revoked; a backup is taken, which is later restored |
| tiny, skew | Every device has 5 to 15 examples; every device of the labelling task has only two of its labels |
| during, verdict, after | Devices of two tasks are wiped and enrolled again: one and then three in mid-round; three as the night is measured; one and then three between rounds |
| carry, unsure, shuffled | The round is closed while no aggregator can be reached; four devices have a copied file, and `status` is compared each morning; one task's labels are shuffled, with no storm |
| one, rekey | Those devices have only one task that night; the runbook's steps for stolen keys, between rounds |

From seed 62001 on, more is judged, and no row less strictly. A receipt from `Recount` must be the caller's own, and count only stored steps whose gradients the device has had, with
their true examples. Devices also ask for one in mid-leg, for too few steps, and for others' legs. Any hold, cut tail or change of the answers is flagged, but for a hold or a cut of the task whose
labels were shuffled. A cut must go back to an earlier version of its own cluster.

A run with faults ends with a quiet night and `fleettune audit`. "Examples" is a usual device's, in a night.

## Every run

| Commit | Seed | Devices | Examples | Nights | Result |
| --- | --- | --- | --- | --- | --- |
| 850ef65 | 1 | 30 | 200 | storm, early, closed | Between them these seven **broke** 15 rows, which the list names |
| 850ef65 | 2 | 30 | 400 | storm, operator, blackout, wrong, rolling | The same |
| 850ef65 | 3 | 30 | 300 | storm, closed, storm, single, restore, storm | The same |
| 850ef65 | 4 | 30 | 300 | devices, window, retire, devices, closed, operator | The same |
| 850ef65 | 6 | 24 | 300 | closed, storm, blackout, wrong, wrong, window, operator | The same |
| 850ef65 | 7 | 30 | 250 | closed, early, devices, marooned, storm, rolling | The same |
| 850ef65 | 8 | 24 | 300 | storm, operator, single, window, closed | The same |
| 850ef65 | 31 | 30 | 250 | as seed 7 | **Broke** U3, U5, G6, F2, F3, P6 and R3 |
| 621a5cf | 9101 | 24 | 250 | early, closed, marooned, restore | **Broke** D5 and R10: see the first finding |
| 621a5cf | 9102 | 24 | 200 | storm, operator, blackout, wrong | Held |
| 621a5cf | 9103 | 9 | 200 | limits | **Failed** D6, through three mistakes in the check: see the third finding |
| 30d776f | 9104 | 24 | 250 | devices, rolling, retire, closed | **Stopped** in its first night, with no verdict: see the second finding |
| 47a7725 | 9104 | 24 | 250 | devices, rolling, retire | With the check as the second finding left it. **Broke** D5 and R10: see the fourth |
| 47a7725 | 9105 | 24 | 200 | early, single, window, storm | **Broke** F8: see the fifth finding |
| 47a7725 | 9106 | 9 | 200 | limits | The five rows held, but the audit at its end **failed**, which breaks R8: see the sixth finding |
| 21971c7 | 9107 | 24 | 200 | early, wrong | **Broke** U12, D5 and F11: see the seventh and eighth findings |
| 6efd1f2 | 9101 | 24 | 250 | early | Held: the first finding's night, once, after its fix |
| 5258dfb | 9201 | 24 | 250 | early, closed, marooned | Held |
| 5258dfb | 9202 | 24 | 250 | storm, operator, wrong | Held |
| 5258dfb | 9203 | 24 | 250 | devices, rolling, retire | **Broke** D5 and R10, as in the fourth finding |
| 5258dfb | 9204 | 24 | 200 | blackout, single | **Broke** F3: see the ninth finding |
| 5258dfb | 9205 | 24 | 250 | window, restore | Held |
| 5258dfb | 9206 | 9 | 200 | limits | Held |
| 3d4f4d7 | 9204, 9341, 9342 | as below | 200 | as below | **Stopped** after 25 s, before any night, since this commit lacks the ninth finding's fix |
| 400fbcb | 9204 | 24 | 200 | blackout, single | Held: the ninth finding's run, once, after its fix |
| 400fbcb | 9341 | 20 | 200 | storm, operator | Held. Its faults all overlapped, so F2 and F3 had no wait to judge |
| 400fbcb | 9342 | 20 | 200 | devices, restore | Held |
| cb1fc03 | 9204 | 24 | 200 | blackout, single | Held |
| cb1fc03 | 40213 | 20 | 200 | storm, single | Held. The longest wait under one fault was 24.6 s |
| 089c5af | 52101 to 52104 | not kept | not kept | not kept | The files were lost, so this is as reported. F3 was **flagged** in 52101, for waits of 38 to 45 s while two store nodes were out at once. D5 and R10 **broke** after a `retire`. F13 was **flagged** for the wait `too_few_examples`. P2 **broke** |
| 5d6c7ce | 61001 | 20 | 200 | storm, operator, blackout, wrong | **Broke** R3 and D5: see the twelfth and fourteenth findings |
| 5d6c7ce | 61002 | 20 | 200 | early, closed, marooned, restore, devices | Held |
| 5d6c7ce | 61003 | 18 | 200 | calm+reload, wrong+close, calm+close+revoke, storm+damage, calm+close+rollback | Held, with declared tasks that a third of the devices name. That includes R5, U13 with a hold, F12 for `reload`, and 18 answers of `ask` |
| 5d6c7ce | 61004 | 9 | 200 | calm+garbage, devices+copy, storm+garbage | With secrets and a byte cap, and judged on fewer rows. **Broke** D1: see the thirteenth. **Failed** D6, since the check sent its garbage over the link that it counted |
| 5d6c7ce | 61005 | 18 | 200 | rolling, single, window, retire | **Broke** D5 and R10, as in the fourth and fourteenth findings. R1 was **flagged**: see the fifteenth |
| 5d6c7ce | 61006 | 12 | 200 | storm+damage, four times | **A sound night was held**, which no row flagged: see the twelfth. **Broke** D5. F11 and F13 were **flagged**: see the fourteenth and fifteenth. The 14 damages lost nothing |
| 5d6c7ce | 61007 | 14 | 200 | calm+clone, storm+clone+declare, closed+backup | F4 and F13 were **flagged**: see the fifteenth. D1 to D3 held with four clones |
| 5d6c7ce | 61008 | 14 | 200 | storm+backup, restore+declare, wrong+close+rollback | **Broke** R3, harmlessly: after a hold, a device with shuffled labels kept the released weights under their old number |
| 5d6c7ce | 61009 | 6 | 200 | calm+garbage, devices | As 61004, with the garbage on another link. Held: P5, S3, and 5.4 MB of a cap of 6 |
| 750338a | 61001 | 20 | 200 | storm | R3 and D5 held. P4 was **flagged**: see the sixteenth finding |
| 750338a | 61006 | 12 | 200 | calm, calm | The night that had been held was released. **Broke** D5, in the same leg. P4, F2, F3, F4 and F13 were **flagged**: see the fifteenth and sixteenth |
| b447052 | 62001 | 16 | 200 | storm, operator, wrong, blackout | **Broke** R3: see the seventeenth finding. P4 was **flagged**: see the eighteenth |
| b447052 | 62002 | 16 | 200 | early, closed, restore, retire | **Broke** D5 and R10, as in the fourth finding. P4 was **flagged**: see the eighteenth |
| b447052 | 62003 | 14 | 200 | storm+damage, calm+close+revoke, devices+copy, window | P4 was **flagged**: see the eighteenth. So was a sound night that was released as a change: see the twentieth |
| b447052 | 62004 | 14 | 200 | calm+declare, closed+backup | P4 was **flagged**, and no example was in two fingerprints: see the eighteenth |
| b447052 | 62005 | 6 | 150 | calm, in which a device of two tasks is killed between them | Judged on R3 alone, which **broke** with an emptied disk, and held with the same disk: see the seventeenth |
| d4211f5 | 62006 | 6 | 200 | calm+garbage, calm+copy | As 61009. P5, D1, D6 and S3 held. F2 and F3 were **flagged** for a wait with `fits_no_cluster`, as in the fifteenth finding |
| d4211f5 | 62007 | 14 | 200 | calm+clone, calm+close+rollback | **Broke** R10: see the nineteenth finding. A clone **broke** P4: see the eighteenth |
| 66e6163 | 62005 | 6 | 150 | as above, with an emptied disk | Held: the seventeenth finding's night, once, after its fix |
| 66e6163 | 62011 | 14 | 160 | storm+damage, operator, wrong | Held |
| 66e6163 | 62012 | 14 | 160 | early+garbage, closed+backup, restore | Held |
| 66e6163 | 62013 | 14 | 160 | marooned, rolling, retire | **Broke** D5 and R10, as in the fourth finding. P4 and R7 were **flagged**: see the eighteenth and twenty-first |
| 66e6163 | 62014 | 12 | 130 | calm+reload, single, window | Held, with declared tasks that a third of the devices name |
| 66e6163 | 62015 | 12 | 160 | devices, blackout+copy, storm+damage+close+revoke | F4 was **flagged**: see the twenty-second finding. The revocation did not take place |
| 740d425 | 71001 | 14 | 160 | storm+damage, operator, wrong, blackout+copy | P4 and R7 were **flagged**: see finding 24 |
| 740d425 | 71002 | 14 | 160 | early+garbage, closed+backup, restore, devices | F11 was **flagged**: see finding 25 |
| 740d425 | 71003 | 12 | 140 | rolling, marooned, window, single | With declared tasks. **Broke** F3: see finding 23 |
| 740d425 | 71004 | 9 | 250 | calm+thief+owner+judge, calm+late | **Stopped** in its third night, with no verdict: see finding 26 |
| 740d425 | 71005 | 8 | 220 | calm, with thief+owner+judge, late, thief+shut, tiny, thief+dark, skew, thief+sack | With declared tasks. Three tails were cut. R3, R7 and two checks of tails were **flagged**: see findings 24 and 27 |
| 740d425 | 71006 | 6 | 200 | calm+garbage, devices+copy | As 61009. P5, D1, D2, S3 and D6 (5.6 MB of 6) held. F6 was **flagged**: see finding 28 |
| 740d425 | 71007 | 10 | 90 | calm+reload, retire | **Broke** D5 and R10, as in the fourth finding. R3, F4, F13 and P4 were **flagged**: see finding 24 |
| 740d425 | 71008 | 4 | 16,000 | finding 23's cut, for 90 s: with its draw, without, and with | Judged on versions and takeovers alone. **Broke** F6 both times with the draw, and held without |
| 740d425 | 71009 | 7 | 220 | calm+thief+rewind | Held. A tail from a backup was cut after the restore |
| caf93bb | 81001 | 12 | 130 | storm+damage, operator, wrong, blackout+copy | P4 and R3 were **flagged**: see finding 30 |
| caf93bb | 81002 | 8 | 130 | early+garbage, closed+backup, restore, devices | **Broke** R3: see finding 29. P4 was **flagged**: see finding 30 |
| caf93bb | 81003 | 10 | 110 | rolling, marooned, calm+close+rollback, retire | With declared tasks. **Broke** D5 and R10, as in the fourth finding. R3 was **flagged**: see finding 30 |
| caf93bb | 81004 | 9 | 140 | calm, with after, during+verdict, one+during+rekey, after | With declared tasks. **Broke** R3: see finding 29. Two sound nights were released as a change, as in the twentieth |
| caf93bb | 81005 | 8 | 140 | calm, with one, after, during+verdict | **Broke** R3: see finding 29 |
| caf93bb | 81006 | 8 | 90 | single, window+reload | Held |
| caf93bb | 81007 | 7 | 220 | calm+thief+owner+judge, calm+late | With declared tasks. Held. The thief's tail was cut, which was **flagged** for 57 honest examples, as in finding 27 |
| caf93bb | 81008 | 4 | 16,000 | finding 23's cut, for 90 s, with its draw | Judged as 71008. One takeover and 34 versions, with one gap of 17 s. No device waited over 14 s |
| caf93bb | 81009 | 6 | 200 | calm+garbage | As 61009. P5, D1, S3 and D6 (5.0 MB of 6) held. D2 was **flagged**: see finding 30 |
| 34d6ef2 | 91001 | 12 | 130 | storm+damage, operator, blackout+copy, storm+clone | With impossible gradients. Clones **broke** P4, as in the eighteenth finding. R7 was **flagged**, as in the twenty-first |
| 34d6ef2 | 91002 | 10 | 130 | calm+clone, wrong+close, calm+close+revoke, calm+copy+close+rollback | With declared tasks. A clone **broke** P4. U13 held for two updates that were carried past a hold |
| 34d6ef2 | 91003 | 9 | 120 | early+garbage, closed+backup, restore, devices | **Broke** R3: see finding 29. F13 was **flagged**, as in the fifteenth |
| 34d6ef2 | 91004 | 9 | 160 | calm, wrong+carry, calm+unsure+carry, devices | With declared tasks. D6's memory held, and D4 for four copied files. D4, F11 and R3 were **flagged**: see finding 32 |
| 34d6ef2 | 91005 | 400, as threads | 24 | a flood, in which the only split server and the only aggregator are killed | Judged on F14 alone, which held |
| 34d6ef2 | 91006 | 8 | 90 | rolling, marooned, retire | With declared tasks. **Broke** D5 and R10, as in the fourth finding |
| 34d6ef2 | 91007 | 8 | 80 | single, window+reload | P4 was **flagged**, and no example was in two fingerprints |
| 34d6ef2 | 91008 | 7 | 220 | calm+thief+owner+judge | With declared tasks. Held. The thief's tail was cut, which was **flagged** for 93 honest examples, as in finding 27 |
| 34d6ef2 | 91009 | 6 | 120 | calm+garbage | As 61009. P5, D1, D2, S3 and D6 (4.3 MB of 6) held |
| 34d6ef2 | 91010 | 9 | 160 | calm, calm+shuffled+carry | With declared tasks. Held. The hold, which was right, was **flagged** |
| 34d6ef2 | 91011 | 10 | 100 | storm+clone+reload | F12 was **flagged**: see finding 32 |
| 34d6ef2 | none | 4 to 6 | up to 150,000 | a machine is frozen across a `rebase`; very long queues | **Broke** F1, R1, U12, promise 3 and D6: see finding 31 |
| c988abf | 107001 | 13 | 100 | storm+damage+clone, operator, blackout+copy, retire | With impossible gradients. **A sound night was held**, and that **broke** U12 and R1: see finding 33. F4, F13, D2, D3, P4 and R3 were **flagged**: see findings 34 and 35 |
| c988abf | 107002 | 8 | 110 | early+garbage, closed+backup, wrong+carry, restore, devices | U13 held with a hold. F4, F13, P4 and a second hold were **flagged**: see finding 35 |
| c988abf | 107003 | 8 | 90 | rolling, marooned, single, window+reload, retire | With declared tasks. D5 and R10 held through the retirement. F4, F13 and P4 were **flagged**: see finding 35 |
| c988abf | 107004 | 9 | 140 | calm, with after, during+verdict | With declared tasks. Held: 11 lost disks, six `unmeasured` verdicts, and none of 72 holdings lacking |
| c988abf | 107005 | 6 | 120 | calm+garbage | As 61009. P5, D1, S3 and D6 (5.5 MB of 6) held. So did D2, which is not judged for the device at its cap |
| c988abf | 107006 | 400, as threads | 24 | as 91005 | Judged on F14 alone, which held. Devices were told of 9,200 saved examples, as `status` was |
| c988abf | 107007 | 8 | 90 | retire | **Broke** R10: with no declared tasks, the retired task's devices joined another's cluster, as in the fourth finding. They had no examples left, so D5 held |
| c988abf | none | 4 and 5 | up to 150,000 | a machine is frozen across a `rebase`, three times, and a control; very long queues | Held. The old servers stopped, and the releases' losses were 0.006 to 0.38, against the control's 0.35. Memory peaked at 141 MB of 160 |
| 2754c04 | 107001 | 13 | 100 | as above | It did not come to finding 33's state. D2, D3, F4, F13 and P4 were **flagged**, as in findings 34 and 35 |
| 2754c04 | 110001, 110002 | not kept | not kept | storm, wrong, retire and restore between them | **Broke** D5 and R10 through a retirement, as in the fourth finding. See finding 36 |

## Findings

1. **Two tasks can found one cluster** (seed 9101). Only two devices were on when the first round opened, one of each of two tasks.
   One cluster was founded for both, and they trained 3,735 examples there. When the others called, each task got a cluster of its own,
   and the first was left with that work. Mended: the same night held on 6efd1f2.
2. **An old disk may hold a replaced key** (seed 9104). A device lost its disk, was enrolled again, and then got its old disk back.
   Since bug 50 was mended that key is refused, and the device asks for a new token. The check gave it none, so its round stayed open.
   The check now gives a token in that one case, and judges as before.
3. **The first run of the limits had mistakes of its own** (seed 9103). It counted the second try of a step as a new step, looked for a pause's reason
   in `status --json`, which lacks it, and gave a device too little memory to be admitted. Its flood's check-ins were malformed, too.
4. **Retiring a task's only cluster sends its devices to another task's** (seed 9104). That is what `retire` says that it does, as it did on 850ef65.
   The rows make no exception for it, so they count as broken. Since mended for fleets of over ten, as [bug 131](bugs/131-a-retired-task-trains-in-another.md).
5. **`scrub` blamed all three nodes for a blob that no record names** (seed 9105): an upload that a fault had cut short. Nothing was lost. Mended in 5258dfb.
6. **A device can make the audit call promise 1 broken** (seed 9106). Its spoilt gradient, of zeros as it seems, was alone in a step and moved nothing,
   and the audit took that for a lost step. No acknowledged work was touched. Since mended, as [bug 85](bugs/85-a-gradient-of-zeros-made-the-audit-cry-breach.md).
7. **A new cluster can serve an adapter that is worse than the base model** (seed 9107). A task had two small devices in the first night, whose 61 examples went
   to another task's cluster. Its own cluster, founded the next night, stayed unmeasured, so the other's release stood in. That has a loss of 5.26 on the
   task, and the base model 4.28. A device that had no adapter fetched it. Since mended, as [bug 93](bugs/93-a-stand-in-was-worse-than-the-base-model.md).
8. **A store node logged a traceback** (seed 9107) for a connection that was reset in its handshake. The node went on. No later run showed it.
   Mended since.
9. **One cut link stalled four devices for 32 to 37 s** (seed 9204). For 40 s an owner's machine could not dial the other two store nodes. The owner reached the store
   only now and then, and yet nobody took its cluster over. Devices at other machines' split servers waited 15 s for a prediction and lost their legs, twice each.
   The likely cause is that an owner takes no steps while the store is out of its reach, but is heard often enough to stay the owner. Nothing was lost.
   Mended in 400fbcb, where such an owner says that it is cut off. In the same run, the same cut met the owner of two clusters. Both were taken over
   in 7 s, and the longest wait under one fault was 7.2 s.
10. **The ninth finding's fix moves clusters after an outage of the whole store** (a small test, and no run). Every aggregator then says that it is cut off, and the
    likely cause is that the first to reach the store again believes the others. With three aggregators and three clusters, two store nodes were paused four times
    for 12 s. That made ten takeovers, against one without the fix, and once left all three clusters with one aggregator. A new owner starts from the stored version,
    without the old one's momentum or unstored steps. Found on 400fbcb. Mended since, as bug 111.
11. **`scrub` blames all three nodes for a sound snapshot whose upload ends while it runs** (a small test, and no run). It reads the snapshot while a chunk is missing, and
    counts it as needed once it is whole. It is a false alarm, which came with c07e754. Found on 400fbcb, and mended since.
12. **A device with two tasks measured one task's version on the other's examples** (seeds 61001, 61004 and 61006). Lines that had been put off were trained last, and the
    held-back examples were then counted to their cluster. In 61001 the device was denied its own task's release. In 61006 one device's word held a new cluster's
    sound night, which set 908 examples aside, and the next night was released as a change of the answers. 2689f15 is meant to mend it, and neither case came again on 750338a, in one run each.
13. **A near copy of a saved file is trained again, if the original is still there** (seed 61004). Of a copy that lacked its fourth line, 3 lines were unsure and 146 were
    saved a second time. A sorted copy is trained again whole. Only the run of lines with which a copy opens is doubted. Found on 5d6c7ce.
14. **A first night still mixes tasks** (seeds 61001, 61005 and 61006). Early callers trained in another task's cluster, which is a known issue: 267 examples in 61001, and in 61005
    a cluster took 456 of one task and 2,201 of another. In 61006 one leg held all of a small device's two tasks, of 22 and 23 examples.
15. **Flags that are the check's own doing.** It was not loosened for them. F13 and F4 count a device that is told to wait, with `too_few_examples` or `fits_no_cluster`, as left
    behind, and F2 and F3 count its wait for the next round as a stall. F4 allows one device's held-back examples for a name that clones share. After a retirement, R1 measured a cluster's earlier
    releases on the task that joined it later. And in 61006 a `Join` that got no answer had replaced a key, so the old disk was refused nine times (F11), until its certificate was removed by hand.
    The check now gives a token in that case too.
16. **A device that puts a task off sends a second fingerprint with the same backlog** (both runs of 750338a, three devices). P4's check flags that. By the code, the second is
    of the other task's examples, which have entered none, so the guarantee would stand. The record does not show which examples a fingerprint has, so this is not settled.
17. **A device of two tasks that lost its disk fetched only one task's release** (seeds 62001 and 62005). It was told only of the cluster that it was in. The system was at fault, and nothing was lost.
    Mended in f332287, as [bug 190](bugs/190-a-wiped-device-fetched-only-one-tasks-release.md).
18. **The sixteenth finding's flag is the check's own doing.** From seed 62004 on, the record has each fingerprint's examples. Where P4 was flagged, none was in two fingerprints. The first three seeds' flags
    look the same, but their records cannot show it. The check was not loosened. One real breach showed (seed 62007): a clone and its original each put the same untrained examples in a fingerprint,
    with noise of its own. [The guarantee](../docs/clusters.md#the-guarantee) then admitted that of a wiped disk only. It is [open](bugs/212-a-clone-fingerprints-its-originals-examples.md).
19. **A task got a second cluster in its second night** (seed 62007). Its first had trained 1,638 examples, all of that task, and was released. Two of its three trainers, one of which had been cloned, then found themselves far from it,
    and founded another, to which the task's devices moved. The first one's centre had been replaced in the first night, which may be the cause. The system is at fault. Nothing was lost, and both were released. Simulation showed that such a centre
    can be the mean of two tasks. That is [mended, unless both give labels](bugs/211-a-centre-between-tasks-kept-a-cluster.md).
20. **A sound night was released as a change** (seed 62003), after most of its cluster's devices had lost their disks and two nights were `unmeasured`. [That is as documented](../docs/releases.md#measuring)
    for witnesses with no earlier examples. The version was no worse, and nothing was set aside, so the flag is the check's own doing.
21. **`status` called a store node down 31 s after its disk had room again** (seed 62013), and said that it ran but was waiting for its peers or a leader. The check allows 20 s after a fault. The node was probably
    still rejoining, so that `status` was right and the flag is the check's own doing. That was not confirmed.
22. **A device whose files were rotated as it read them sat out the night** (seed 62015). It found both gone, said so, and did not look again in that round, which closed with none of its 1,280 examples.
    They were trained in the next, and none was lost or doubled. F4 does not cover a device with faults of its own, as this one had, but the wait is the system's doing. Seen once. Mended: it now reads again, which `tests/device/test_rotation.py` shows. The night was not run again.
23. **An aggregator that could not dial two store nodes took every cluster, again and again** (seeds 71003 and 71008), if neither peer sent its heartbeats to the third: one start in nine.
    In 90 s there were 26 takeovers and 2 or 4 versions, against 1 and 14 without that draw. Nothing was lost. Mended, as [bug 213](bugs/213-a-cut-off-aggregator-took-every-cluster.md): see seed 81008.
24. **Flags of 740d425 that are the check's own doing.** P4: no example was in two fingerprints. R7: `status` called a store node down over 20 s after a kill, and the logs show each time that it was not yet ready.
    R3: two thieves, and two devices of a retired task, were not given a release, as documented. F4 and F13: a device was told `too_few_examples`, as in the fifteenth finding.
25. **Two wiped devices whose own disk was full as they started ended with one line** (seed 71002). They were started again, and lost nothing.
26. **With no declared tasks, a lone thief made no tail** (seed 71004). It was turned away with `fits_no_cluster` in its first night. In the second it trained beside the fleet, and the night was held. The run was begun again as 71005.
27. **Cuts work** (seeds 71005 and 71009). Four were made, also through kills, power cuts, a close and a restore. Each went back to the right version, and its count of examples set aside equalled the devices' own passes.
    One took 86 examples of the honest device that finished last, which is a known issue. The `tiny` night was held, but 193 of its 234 examples were the last night's thief's.
    The revoked thief's tail was not cut, and its 464 examples are in a release, whose loss on the check's own examples stayed at 0.001.
28. **One update waited 15 s for a version** (seed 71006), which is F6's limit, across a close that the check made since the night had outlasted its 7 minutes. Overload is the likely cause. That was not confirmed.
29. **A device that is wiped after it has trained gets no adapter while its cluster's nights are `unmeasured`** (seeds 81002, 81004 and 81005). The release is older than what it has trained on, and is given no new number.
    Wiping several devices brings that verdict about, since their earlier held-back examples are gone. At least ten devices lacked a release, and six of them had none in use, four of those on two mornings running. Nothing was lost, and no number went back.
    The usual check of R3 looks only at that night's releases, so a second one found this. Devices that were wiped between rounds, or joined again after `rekey`, got all of theirs. Found on caf93bb, and [mended since](bugs/215-a-device-that-joined-again-was-refused-a-release.md).
    The first two nights of seed 81004 were run again with the fix: 11 lost disks, two `unmeasured` verdicts, and none of 72 holdings lacking.
30. **Flags of caf93bb that are the check's own doing.** P4: no example was in two fingerprints. R3: a device with shuffled labels, and two of a retired task, measured that a release failed them and kept what they had, as documented.
    D2: a device with 12 examples was told `too_few_examples`, and said that they wait.
    A stricter look at numbers flagged five calls of `fetch` by hand, each of which was offered the release that the device already had, after a later one of its other task.
31. **A server that missed a `rebase` went on with the old model, and a long queue passed a device's memory.** Both are mended, as bugs [257](bugs/257-a-server-missed-a-rebase.md) and [262](bugs/262-many-short-examples-passed-the-memory-limit.md).
32. **Flags of 34d6ef2.** D4: after a lost disk, a device with a copied file and rotated ones called 683 more lines unsure than the check expected. None was trained twice, and the cause was not traced.
    F12: one leg that began 5 s after an aggregator was killed was lost during a `reload`, which was not settled. F11 is as in finding 25. R3: a device had the released weights under their former number.
    Seeds 91001 to 91011 had 609 faults and 1,323 acknowledged updates, 529 of them recorded call by call. None was lost or doubled, but for what a restore loses by design. The check caught the thirty falsehoods in 91002's record.
33. **A retired cluster's successor was held, and another task's adapter stood in for it** (seed 107001). Two devices founded it. One used the retired adapter. The other had once done a second task too, and used that task's.
    The night was sound, but was held for being worse than the retired adapter, which set 964 examples aside. [That is meant to be `unmeasured`](bugs/181-a-retired-clusters-successor-was-held-for-good.md).
    The second task's weights then stood in, for `export` and for that device, with a loss of 7.78 against the base model's 4.37. The likely cause is that a successor is known only by the adapter that most of its trainers use, and here that was a tie.
    The system is at fault. Found on c988abf, once, and since mended in part as [bug 287](bugs/287-a-successor-was-held-and-another-tasks-adapter-stood-in.md).
34. **Devices with `--memory-mb 110` sat out a night as `too_small`** (seed 107001: three devices, four times). What such a device offered for training fell by about 4 MB a night while its process ran, though it peaked under 85 MB.
    Each said so, as documented, and lost nothing: one's 792 examples were trained the next night. In 13 more nights such a process grew from 80 to 84 MB and no further, so 110 leaves it just too little. No device with 120 MB or more was refused.
35. **Flags of c988abf that are the check's own doing.** F4 and F13: each other device had been told `too_few_examples` or `fits_no_cluster`, or `impossible_gradient` after the check's own poison. D2 and D3: five examples of a retired task were too few, and their device said that they wait.
    P4: no example was in two fingerprints. R3: a device kept a retired cluster's better adapter, as documented. The second hold in seed 107002 was right, since 745 of its 1,144 examples were the shuffled ones of the night before.
    A stricter look at numbers flagged ten calls of `fetch` by hand, each of which was offered a release that the device had had before, as in finding 30.
36. **The runs of 2754c04** had 365 faults and 244 acknowledged updates, of which none was lost or doubled, but for what a restore loses by design. Two directed nights showed faults in bug 287's first fix, which was then changed.
    Seed 110001's night of shuffled labels was released, since it beat a first night that had barely trained. Once, while a machine was frozen, two coordinators refused a token half a second old as expired. They were probably lagging, which was not confirmed.

P2 is broken against the specification in every run, and the table does not repeat it. The six runs of 5258dfb ran at once, on a host that other work overloaded.
The three of 400fbcb also ran at once. They began just before that commit was made, on a draft that differs from it in one docstring.
The nights that broke D5, R8, R10 and U12 were run on neither 400fbcb nor cb1fc03. The runs of 5d6c7ce went four or five at a time on six cores, and checked neither F14 nor
D6's limit on memory. 750338a had two short runs.

The five runs of 66e6163, of three nights each, went at once on six cores, and had every kind of night but `limits`: 375 faults, and 431 acknowledged updates, of which none was
lost or doubled. The longest wait under one fault was 19.8 s. They did not check P5, D6 or F14, nor clones. From seed 62001 to 62015, the only two holds were of shuffled labels.
No tail was cut off, so these runs show that no sound one was, and not that a cut works. The check caught the thirty falsehoods below in the records of 62003 and 62014, and eight more,
of recounts, fingerprints, holds and cuts, in those of 62004 and 62013.

The runs of 740d425 went four to six at once on four cores, which were overloaded. The seven that were judged on more than versions had 456 faults and 510 acknowledged updates. None was lost or doubled, but for what
a restore loses by design. Only two updates were carried, and `window` and `closed` saved next to nothing. The check caught the thirty falsehoods in 71003's record, and three more, of cuts, in 71005's.

The runs of caf93bb went four at once on eight cores. Seeds 81001 to 81007 had 386 faults and 422 acknowledged updates, of which none was lost or doubled, but for what a restore
loses by design. The longest wait under one fault was 16.9 s. The only hold was of shuffled labels, and the only cut of a thief's tail. They did not check D4, F14, D6's limit on memory, clones or impossible gradients,
nor a hold with carried updates. The check caught the thirty falsehoods in 81003's record.

The runs of c988abf went four at once on twelve cores, and had every kind of night. Seeds 107001 to 107007 had 452 faults, and 381 acknowledged updates that were recorded call by call. None was lost or doubled, but for what a restore loses by design.
The longest wait under one fault was 15.7 s. They had no thief's tail and no `rekey`. The check caught the thirty falsehoods in 107004's record.

Thirty falsehoods are planted in a record, one at a time, to show that the check can fail. It caught all thirty in seed 9102's, and in those of 9204, 61001 and 61003 (the last two on 5d6c7ce). In seed 9101's
it missed one, of R7, since R7 and R8 are not judged in a run with a restore.
