# An independent check of the promises

**The problem.** The audit was written beside the system, and could share its mistakes. So the promises were listed again
([the list](../docs/promises.md)) by someone who wrote none of it, with a checker that imports no rule of the
ledger's or the audit's. It counts each file's usable examples and tokens for itself, and finds each of 49 planted
falsehoods. It trusts the emulator's export of the ledger, and its search of what devices sent. All figures are measured.

`python -m benchmarks.robustness.faults FOLDER` repeats everything but the runs on separate machines.

This page begins with [the last campaign](#the-last-campaign). Then come the one replica of today; [the shared server half](#the-shared-server-half), with a replica on each split server;
and [the first design](#the-first-design), which gave each leg its own.

## A large night after the fixes

One night of 3,200 devices ran on `2e66669`, after nearly all of [the bugs' fixes](bugs/README.md), on 18 cores of a crowded machine.

```
fleettune workload W --devices 3200 --examples 60 --seed 79001 --window 1500 --heldout 500
fleettune emulate W --out run --split-servers 8 --random-faults 12 --seed 79001
```

It merged 181,468 examples in 235 s, through 12 faults, and all three tasks were released. Of 3,170 devices with examples, 3,117 were merged in full, 37 that went silent in part, and 16 had too few to be placed.
The audit found no breach among 4,882 saved updates. For 633 of them it could not check promise 3 against a split server's log.

The same night ran on `e396eac` with the seed 106001. It merged 176,781 examples in 203 s, through 12 faults, and all three tasks were released. Of 3,167 devices with examples, 3,093 were merged in full, 47 went silent, and 27 had too few to be placed.
The audit found no breach among 4,797 saved updates, and could not check promise 3 against a split server's log for 594.

## The last campaign

A fifth checker, who wrote none of the system, ran seeds 1 to 3, 16, 17 and 30 to 35 on one commit, and again after mending what they found. It had 20 cores of a
machine with a load of 20 to 150. The real commands had fresh seeds, and power cuts, slow and emptied disks, wrong clocks, rolling restarts and rotated files.

| Commit | Run | Faults | Updates acknowledged | Lost or doubled | Longest wait | Breaches |
| --- | --- | --- | --- | --- | --- | --- |
| 476e187 | Emulator | 597 | 8,594 | 0 | 26 s | **6**: three of A, three of B |
| 476e187 | Real commands, 23 to 25 | 94 | 1,147 | 0 | 38 s | **1** of B |
| 598dcbd | Emulator | 595 | 8,676 | 0 | 34 s | **3**: two of B, one of C |
| 598dcbd | Real commands, 23 and 26 | 52 | 680 | 0 | 36 s | none |
| **1c49a58**, after a change to the published mean | Emulator, without seed 35 | 531 | 7,364 | 0 | 26 s | **3**: two of B, one of C |

| | Breach | |
| --- | --- | --- |
| A | **Two honest legs, of 72 and 86 examples, were acknowledged with a weight of 10⁻¹⁷.** Each is in one version, and taught it nothing. Others had left their cluster, and its median fell. 1h saw it only by chance. | [Mended](seams.md#pairs-of-mishaps) in 598dcbd. No leg of the later runs weighed under a thousandth |
| B | 1h: a replica's update did not move the published weights. Each was the first of a new replica, with a pull of three examples at most, and the next, if there was one, did move them. A warm-up step so small rounds to nothing in 16 bits. That is inferred from the probes, which shrink smoothly to it. | The check asks too much, and can fail at random, for about one new replica in a hundred |
| C | 1k: a device pulled 1,315 examples where 1,312 were allowed, and another 1,040 for 992. The census counts a pass twice if it is stored and not handed in, so under faults it took a usual night of 325 for up to 437. In the second case the mend of A added to that, since those who had left count twice too. | Left. The usual night was overestimated by up to 45% |

Two replacements for 1h were written, and a second reader found each weaker, so **the check stands as it was**. One excused a successor's first few examples. The other
also asked that the replica's count of tokens had risen, which a zeroed gradient would pass. One as strict needs a probe of the unrounded weights in the ledger.

These ran on one machine: the real commands met no partition or full disk, and the emulator's seeds met both. The runs of one fault a night, at peak, of learning
and of poisoning were not repeated, so neither were 6f, 6g, 7 and 8.

### Devices that hold their slots

Since 48dab28 a slow lane's window is longer, and its legs do not hold back admission. I found no way in which that breaks a promise: a step's weights stay fixed
whatever its window, and every time limit grows with it. `benchmarks.robustness.holders` sets 16 holders beside 48 honest devices, on a server of only 16 slots. These are the honest
passes in each of three minutes, in single runs on a busy machine.

| Holders | Before (697f200) | After (476e187) |
| --- | --- | --- |
| None | 2,629; 3,190; 2,950 | 2,693; 3,296; 3,017 |
| Slow | 1,249; 2,192; 48 | 1,210; 2,080; 2,284 |
| Open a leg, and only repeat that request | 768; **0; 0** | 1,006; **0; 0** |

Slow devices give their slots up, but cost the others 38% where slots are so scarce. **A hostile device that keeps calling keeps its slot for the night,** as it did before. To stop
a night takes one for each slot, of which a server has about 540 by default. That is not mended, and the threat model now says so.

## One replica

A fourth checker, who wrote none of the system, listed the promises again. The old seeds keep their sizes and limits. Seeds 30 to 35 add faults aimed at
workers in mid-step, at owners, and at all split servers at once, and a third of their devices make gradients late. Two of them have 12 split servers,
so that workers pass steps on. The machine had 32 cores, and a load of 20 to 270 from other work.

| Commit | Seeds | Faults | Updates acknowledged | Lost or doubled | Longest wait | Breaches |
| --- | --- | --- | --- | --- | --- | --- |
| 9d7f866 | 1, 16, 30, 31 | 207 | 2,728 | 0 | 24 s | none; 5 false ones at first, below |
| 5843aa0 | 4, 9, 34 | 117 | 1,952 | 0 | 28 s | **1: a device died of its memory cap** |
| 5843aa0 | 21, with the real commands | 31 | 360 | 0 | 50 s | none |
| 4f0c0ed | 15, 35 | 75 | 1,543 | 0 | 35 s | none |
| b8901fd | 34 again, after that was mended | 70 | 1,038 | 0 | 49 s | none |

That is 500 faults, 7,621 acknowledged updates, 1,715 late gradients, and 6,809 times that a device was sent back. In the short windows of seeds 4 and 15 only 17 of 44
and 6 of 20 faults fired. The runs at peak, of learning and of poisoning were not repeated. The output is in [benchmarks/results/faults](../benchmarks/results/faults).

The machine itself was suspended at least twice, for 25 and 39 s: the wall clock ran on, and the monotonic one did not. The second is most of the 49 s. The first fell
within the runs of the 50 s and the 35 s.

### What one fault costs the others

One fault a night in a sound fleet of 60 devices, lasting 40 s so that waiting it out is not enough. Each figure is the longest whole wait from one pass or acknowledgement
to the next, in seconds, at a load of 20 to 80 (cd9a3a0 and just after), and then of 100 to 270 (2f8cf92). The bars are 10 s and 30 s.

| Fault | A leg on another worker | Any device |
| --- | --- | --- |
| A worker killed in mid-step | 1.1; 4.6 | 5.7; 8.5 |
| paused | 4.0; 7.0 | 8.9; 11.5 |
| cut off | 4.7; 4.1 | 8.7; 9.0 |
| The owner killed | 4.3; 5.9 | 4.6; 7.0 |
| paused | 4.5; 8.0 | 13.1; 16.5 |
| cut off | 4.9; 4.4 | 13.0; **36.9** |
| All split servers killed, and restarted after 1 s | | 5.5; 6.5 |
| A coordinator paused | 2.0; 2.8 | 9.5; 11.2 |
| The store's leader paused | 1.5; 3.5 | 12.0; 13.3 |

The 36.9 s is reported as a breach, and is an error of measurement. A history has only the lengths of passes, which are laid end to end from the ticket, and the first
suspension fell within that leg. The ledger shows its passes stored throughout, with a longest gap of 7 s. Its update then waited 9 s, for a device tries the old owner first.

### What was found

| Defect | |
| --- | --- |
| **A device that was sent back kept that pass's graph** during its next forward pass: 21 MB in place of 16. A scanner on the light plan, whose passes are full, died of its cap. It left no trace of where, so that this was the cause is inferred. | Mended, with a test of the footprint |
| **One silent device held a night's review for 15 minutes.** An update carried from the night before made it the whole panel of a cluster that it had left. Two of the first three runs waited so, and were ended by hand, unchecked. | Mended in fca5c7c |
| A device's own layers take the gradient of a pass twice if it is sent back, and also those of passes beyond its receipt. The update's length is set by the receipt, so only its direction is touched. Seen by reading. | Left |
| Each change of owner or lost worker costs passes: 6% to 14% more examples moved a replica than were saved. | By design |

### Checks that were replaced

| Was | Is | Verdict |
| --- | --- | --- |
| 1f: a saved leg has all its stored steps. | It has exactly those of some version, and all if it closed in peace. | As strict as receipts for part of a leg allow. |
| 1f: a replica's steps rise from update to update. | No step is in two; a replica that was replaced publishes nothing (1j). | Lanes share a counter, so the order is gone. The second part is new. |
| 3a, 3d: steps 0, 1, 2..., each stored in a step that was heard. | Sent back, but none skipped; the k-th stored pass is the k-th batch. | Stricter: it matches each pass. |
| 3b: both halves have the same steps. | Both have at least those. | Looser alone; 1f and 3d pin the number. |
| 1b: replicas are averaged; `test_weights.py`: legs are not summed. | Each update counts for the root of its examples: within a probe's noise in every run, and to 0.1% after a fault. | Stricter. |
| 1h: velocity, and each version moves along its sum. | Parent plus change plus step; no step without a sum; no steps that change nothing; steps follow sums on average. | **Weaker in direction**, since no probe can follow Muon through one step. |
| 1i: an heir takes in an ended cluster. | A retired cluster takes no work. | It had been removed with unions, rightly, but nothing replaced it. No seed retires a cluster, so only a planted falsehood tries it. |
| Split servers' fault points `saving` and `saved`. | `stepping` and `summed`. | Sound: workers store nothing, and the owner's `publishing` and `published` cover the rest. Seeds draw the same lists. |
| The emulator's `replay` resends every tensor of two steps ago. | Not the one that is due again after the device was sent back. | That is an honest request. It had given four false breaches in seed 4, all in legs that were sent back. |

The allowance (1k) is a new check, and its first version was wrong: it took a cluster's usual night from reports that name no cluster on a first night.

## The tests that changed with the third design

Their authors changed or replaced these as they went. Someone who wrote none of that compared each with its form in `e90aad6`.
The campaign's older seeds, sizes and fault counts are unchanged.

| Test | Verdict |
| --- | --- |
| The gate's control with an empty disk | **Weaker, and left so.** It no longer demands the loss, which needs [a race in NATS](store-gate.md). The control with an old disk still does, and the gate's own tests are unchanged. |
| 1c, tokens | Was weaker: not counted on a night of several tasks. They must now be those of the next lines less the few held back. Other nights are exact even with examples held back, which is stricter. |
| 1b, a device's share of a version | Its weight is checked only to a factor of three, the probes' noise, where it was not checked. `test_weights.py` holds it to 0.1%. |
| 1h, a version follows its updates | **Weaker.** The optimizer turns each sum, so only the mean cosine must be positive, not each. The identity of parent, step and version is still exact. |
| 1f, the rules' property test, the audit's count of steps | Looser, as the promise now is: a leg may hand in fewer steps than are stored. One that closed in peace may not. |
| Liveness | As strict or more: a round may idle for 75 s, where it was 75 or 90. A device is "merged" only if what is missing is what it held back. |
| The audit's falsehoods and sabotages | As strict, with more of each, but for one. "Left out of the sum" now freezes the whole replica, where it dropped one update. **No record would show one step that the optimizer skipped**: only `test_stepper.py` guards that. |
| Closing, once outages; a fleet that is cut off | Stricter: two more outages, and all 48 examples where 32 would do. |
| Liars in a review | Stricter: 10 to 33% of the votes, for and against, where it was 1% of the examples. |
| `is_worse` at 0.06, not 0.05 | The test is as strict, but **the gate is not**: its tolerance [went from 0.01 to 0.05](release-gate.md). A rise of 0.01 over it must be seen through noise, as is now asserted. |
| Wrong labels that found a cluster | **Weaker, by design.** A twin's shuffled labels are held for ever, but a cluster of a new form is released by its second night. |
| What devices teach a cluster as they leave it | Deleted with `deserted`. Put back: they measure it, and it is held. |
| The morning | Stricter: a hold must reach the device, and an evaluation set must overrule it. The fetched adapter equals the exported one in 16 bits, not 32. |
| A rollback | **Weaker, as the promise now is.** It no longer reaches clusters founded from what it discards. The command names them. |
| Hostile devices | As strict. "Cannot choose its cluster" only ever forged a ticket, and still does under a true name. A device may choose any live cluster. |
| Padded answers | Stricter: equal to a millionth, not a tenth. The leg's weight is fixed before any padding, so dividing by it hides none. |
| The fuzzer | As many messages. Paces and `step_mismatch` left with their fields. |
| Made-up fingerprints and conspirators, lost in `0bb8118` | Both are back. The second had 3 conspirators where it had 80, so a test with 80 is added. |
| Clusters for 200 devices of 25 examples | **Weaker.** It became 100 of 50. At 25, 88.5% of devices end the first night in their task's cluster, and 92 and 94% the next two, where 95% is asked. |
| The most centres | 60 tasks, not 144, each of which would now be too small a share to get one. That still passes the limit of 48. |
| The merge's flat memory | It had been deleted, and is back. |
| The rolling restart | As strict until the close, which may now cut each device's last leg short. Every update that was sent must be acknowledged. |
| The torn backup | As strict: the device is paused, not the aggregator, and the assertions are the same. |
| A leg that is cut short; a deposed owner | As strict; and stricter, with a deposal during loading. |
| New: a proxy killed, a pool drained, a cut between peers | Sound. Each shows that the fault met work in progress, and the first two that every example is saved once. |

A fifth checker, who wrote none of these, read the fourth's replacements again, and the changes since.

| Test | Verdict |
| --- | --- |
| 1b, `test_weights.py` | Stricter: a replica's weight must be exactly 1, and a device's is bounded on both sides. But both take the leg's own weight on trust. |
| 1f, 3b | **Looser, as the promise is.** Near a fault, a receipt for any earlier version's passes is accepted. 1c still finds an example that is counted twice or passed over. |
| 1h | **Weaker in direction,** as said above. Its new demand, that every update move the published weights, is more than 16 bits can give: see [the last campaign](#the-last-campaign). |
| 3a, 3d | 3a alone is looser, since it allows going back. With 3d, which matches each stored pass to its batch and its step, the two are stricter. |
| The deep tree (668f561) | As strict. Workers with no places form the same chain as a fan-out of one did, and the assertions are the same. |
| `holds_hold` (303482e) | As strict. It still demands one exact blob, now the one that `docs/releases.md` names. No planted falsehood tries a parent's. |
| The proxy's test (303482e) | As strict. It waits for a connection before it stops the device, and then asserts all that it did. |
| The morning, with `discover_tasks=false` (314f835) | **Weaker.** The setting steers round a real gap: by default, wrong labels can found a cluster and be released there, past the evaluation set. That is documented and not mended, and no test of the real commands holds wrong labels with the default. |
| The ticket's test (6a0aeec) | Was a little weaker: it asked for two examples too many, where it had asked for one. With 17 examples it is one again. |
| A restore that lacks the head (6a0aeec) | Stricter: the old case stands, and a held version must be passed over. |
| `test_limits.py` (48dab28) | **Looser, as the rule is.** A server stops asking when it is 100% busy, not 90%, or when half of 40 legs are queued, not one. The new test is sound. Nothing tests a slow lane's longer window. |

## The shared server half

A third checker, who wrote none of the system, listed the promises again, read the split server and the ledger's rules for
races, and ran the campaign. The seeds, sizes and limits of the first design are unchanged. New are two seeds in which devices
spoil or hold up the steps that they share, on a store with a slow disk, and three that use the real commands.

| Commit | Seeds | Faults | Updates acknowledged | Lost or doubled | Longest wait | Breaches |
| --- | --- | --- | --- | --- | --- | --- |
| b7fa899 | 1 to 4, 9, 15 | 187 | 1,286 | 0 | 17 s | none |
| 07dd954 | 5, 8, 14, 16, 17; 21 with the real commands | 206 | 1,708 | 0 | 22 s; 31 s while every device was frozen for 30 | none |
| 8ef57b2 | 22, with the real commands | 20 | 416 | 0 | 16 s; the same 31 s | 6, of coverage: below |
| af321eb | 9 | 30 | 209 | 0 | 27 s | none |
| f1ef563 | 4, 6, 7, 14 to 16; 20 with the real commands | 241 | 2,156 | 0 | 26 s; 68 s in seed 20 | 26, all in seed 20: below |
| **f349cda**, the last pass | 1 to 3, 8, 9, 17 | 248 | 1,480 | 0 | 31 s | none |
| **0095c4f**, the same system | 20 again | 16 | 557 | 0 | 15 s; 30 s while frozen | none |

That is 948 faults and 7,812 acknowledged updates. After the last pass, one class in the judging of unions was renamed.
Seed 22 was run on f349cda too, but was ended by hand in its last night for lack of time, and so was not checked. The poisoning runs
were not repeated: [poisons](poisons.md) has those of this design.

The machine had 32 cores and a load of 5 to 75 from other work. Nights are shorter than they were, so fewer of a seed's faults find
their moment: 7 of 20 in seed 15. The output is in [benchmarks/results/faults](../benchmarks/results/faults).

### Through the real commands

`init`, `up`, `enroll` and `device` run three machines on loopback, with twelve devices. One fault at a time strikes the machine
of the store's leader, or one server: a power cut, an emptied disk, a pause, a rolling restart, 70 s of syncs that take 0.3 to 3 s,
or a restart with a clock that is wrong by -5 hours to 400 days. Sometimes every device freezes for twice the grace period. With each fault
some devices are killed or wiped, and others have their file rotated. Between nights each application appends, renames,
compresses, truncates, overwrites or erases. The checker then counts every example and token from the workload's own files.

The store's clock could not be set wrong before. NATS is a static Go program that reads the clock without the C library, so
nothing can be preloaded, and time namespaces leave the wall clock alone. But Go's `time.Now` adds one constant, which occurs once in
the binary, and the trial runs a copy with another. The ledger's times then show the error, and no round closed early.
A slow disk under the leader cost at most 19 s, where it had cost as long as it lasted.

A power cut here keeps unsynced writes, and nothing is partitioned: the emulator's seeds cut links.

**Seed 20 failed once, by the trial's own fault.** All twelve devices went silent in a freeze, and stayed so until the trial next chose to restart
each. So the fleet saved nothing for 68 s, and two devices trained one night's examples in the next. The shell that had started the
trial ended during that freeze, and a small script showed that a stopped child then dies of SIGHUP. The devices' exit codes had not been kept, so
that cause is inferred. The audit found no breach. The trial now gives each process a session of its own, and reports a device that it finds dead.

### Each role alone, at peak

300 devices and 578,000 examples on five cores that other work shared (af321eb). No breach. The longest wait during a fault of 20 s:

| Split server | Aggregator | Coordinator | Store node |
| --- | --- | --- | --- |
| 30.4 s | **57.1 s** | 14.3 s | 14.1 s |

The aggregator's is under the promised 60 s, but misses the aim of 30 s, and was 15 s in the first design on eight cores. Six of 7,108 updates waited 49 s or more for
their answer. The worst was saved after 12 s, and its device heard 45 s later, while the other aggregator went on publishing. The device's back-off is
the likely cause. It was neither confirmed nor mended.

### What was found

The random faults lost and doubled nothing. The first five of these came from reading the code, and only the first was then made to happen.

| Defect | Mended in |
| --- | --- |
| **A fault multiplied the devices' updates by their number.** How many legs ran at once was known only to the cluster's owner. The weights of 50 such legs summed to 1.5 on a calm night, and to 50 if the owner was killed or the updates were carried. Every id and every probe was right, so neither checker could see it. | cbba9c6, with `test_weights.py` |
| **The record could not show a late gradient.** A replica noted the step of the forward pass, not the step that the gradient joined, so the audit compared a number with itself. | e49d0b3 |
| A quick device could claim to be slow, get a replica to itself, and step it as often as it liked, at full weight. | e49d0b3 |
| Slower replicas were made with no look at the memory budget, and never freed. | e49d0b3 |
| If the store stalled for 5 s, a cluster's replicas could be dropped under a leg that had just opened. | e49d0b3 |
| A device that is wiped during a night holds back 8 more examples, where the documents said at most 8 (seed 22, six times). The first 8 stay untrained. | Accepted, and now documented |
| A cluster whose two devices had both been wiped during the night waited over four minutes for them to measure its version. Only `measure_s` bounds that. | Not mended |
| A device names its own cluster, and so can volunteer to try another's adapter. A few that lie might force a union. Seen by reading only. | Not tried |

The first is why the campaign now also asks what a night learns. With 30 faults, one long-tailed task ended at a held-out loss of 0.637,
and with none at 0.676 (3b8935b). On 0095c4f it was 0.645 with them and 0.634 without. Each is one run, side by side, so differences of 0.04 may be noise.

The audit had holes too. It did not check that a revocation or a rollback mutes what it should and nothing else, that a replica's update
names legs of its own cluster and server, or that one step is in one update. It now does.

### Can the checks see a broken replica?

Each of these is a real night, in `tests/audit/test_broken_systems.py`. The audit and this checker both catch all five.

| What was broken | How it shows |
| --- | --- |
| A late gradient joins a later step | The ledger's step is not the one on the device's prediction |
| The ledger drops a replica's update, and acknowledges its legs | It is in no version |
| A version names it and does not sum it | The probes |
| A record that is sent again is saved again | One step is in two updates |
| The receipt comes before the update is stored, and the ledger believes it | A leg is saved with too few stored steps |

One blind spot is left. An update's probe is taken from the change that its server gives up, and no record shows a replica's
weights. A server that gave up the same change twice, under different steps, would pass both. Only `tests/model/test_server_half.py`
and the comparison with PEFT guard that.

### Changed tests

| Change | Verdict |
| --- | --- |
| Mine: "a version moves the way its updates point" used levelling's excess, which is gone | It now needs the version to be its parent plus the whole sum plus an explained velocity, and still to move that way. The cosine was at least 0.98. |
| Mine: in the fuzzer a leg outlived a tensor that was not finite | It must now end, which is checked, and the attack goes on from a new leg. As many messages, and one more reason must be seen. |
| Mine: extreme gradients are mostly refused now | The same 60 legs, and 60 more whose gradients are just possible. |
| Mine: a padded leg weighed at most four honest ones | It must weigh the same as one, within a tenth. |
| Mine: after seed 22's breaches, 6a allows a device's held-back examples once more for each disk that it loses in a night | **Looser**, by 8 examples for each such loss, to match the corrected document. The system's author reviewed it. Seeds that hold nothing back still need every example. |
| 1c takes an update's file from its night, and checks the lifetime position | As strict, and it trusts the device less. |
| The campaign's workloads ask for `--easy` | The same bytes as before. |
| The rules' property test has replicas' updates, revocations and muting | Stricter: it says exactly which updates may be muted. |
| The fuzzer's idea of a sound check-in follows the new fields | As strict. But four new calls were not attacked at all, and a new boolean crashed the spoiler. Both are mended. |
| A server on other terms differs in `version_rank`, since `token_limit` may now change | As strict. |
| A site's examples are new at each write | Needed, since a copy is now left out as unsure. The same counts. |
| The merge's tests of levelling, of late updates counting for less, and of a median weight | Gone with what they tested. A huge update is still clipped when alone. Nothing bounds a device's share of a *version* any more, only of a step and of its own layers. |
| Promise 5's sabotage passes a new argument on, and allows for shared text | As strict: the same ids in the same field, and the same assertions. |
| In `test_weights.py` all devices send one fingerprint, since noise once put one in a cluster of its own | As strict: the same bound, faults and size, and it now asserts one cluster. |
| The audit's scripted run reads 42 examples the second time, not 50 | Sound: 8 had been trained, and a new check says so. |

## The first design

### Random faults under load

Eleven seeds, each 60 to 80 devices for two to four nights, several at once on 8 cores, which they saturate (in pass 5, all on 14). 15% of scanners
are slow and 10% go silent; a fifth of all devices misbehave, and two fifths restart, go deaf, lose replies, join late or
have a wrong clock. Three seeds have windows that are too short, so that updates race the close.

| Pass | Commit | Faults | Updates acknowledged | Lost or doubled | Longest wait | Seeds that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | b45fd2e to 23ad5b6 | 349 | 7,341 | 0 | 84 s | 1, 7 |
| 2 | e138807 | 363 | 5,589 | 0 | 299 s, ended by hand | 2, 3, 7 |
| 3 | 0d12041 | 363 | 5,807 | 0 | 31 s | none |
| 4 | 9542236 | 360 | 4,614 | 0 | 28 s | none |
| 5, after the last fixes | 48aeabe | 352 | 4,268 | 0 | 36 s | none |

Pass 5 came after changes to the merge, the optimizer, the seating and the store's gate, and was run by a new checker who wrote none of
them. Each seed ran once. It had 455,149 examples and 117 carried updates, and `fleettune audit` found no breach in it either. Six seeds had been
run shortly before, on 031bb63 and 95fef5d: 167 more faults, and no breach.

A role's wait is the longest that overlapped one of its faults, whatever else was wrong at the time. During the longest, an update's wait
for its version, aggregators were paused once and killed three times, and a store node came back with an old disk.

| Role | Faults | Of those, at named points | Longest wait |
| --- | --- | --- | --- |
| aggregator | clock_skew 15, cut_off 11, empty_disk 21, kill 21, pause 10 | acknowledging 4, deleting 3, merging 5, published 3, publishing 7, saved 3, saving 4 | 36.3 s |
| coordinator | clock_skew 22, cut_off 11, empty_disk 14, kill 25, pause 24 | closed 1, closing 2, regrouped 1, seated 18, seating 24 | 29.1 s |
| split | clock_skew 17, cut_off 24, empty_disk 20, kill 23, pause 10 | saved 12, saving 18 | 36.3 s |
| store | cut_off 14, empty_disk 14, full_disk 14, kill 15, old_disk 14, pause 13 | none | 36.3 s |

- Done to devices: duplicate 227, huge 117, late 69, lost_reply 661, nan 134, replay 2605, restart empty 74, restart old 94, restart same 82, silent 98.
- Updates refused: cluster_ended 12, not_finite 113. Clusters: ended 4, founded 40. Seats left behind: freed 131.

Two things did not happen by chance, and have seeds of their own. Coordinators never crashed at `regrouped`, `closing` or
`closed`. And no cluster ended, even when every device left it: clusters end only when their work becomes the same.

### What failed

**Cycles grew to 75 s** (first pass, seeds 1 and 7). Saved updates waited 84 and 62 s for a version. On crowded cores a step
took 2 s, and a cycle was as many steps as ever. I took my check to be wrong, since devices trained all the while, and
counted the 60 s from the cycle's end. The review refused that: a leg of 75 s also means that a killed split server costs
over 60 s. The check went back, and legs are now capped at 20 s.

**The store stopped for good, with one bad disk** (second pass, seed 2). A node that had been cut off took a snapshot, and
was still fetching the messages when the leader died and came back with an old disk. The first node's Raft log was one entry
ahead of the one whole node's. So the first could not lead, the whole one could not win, and the gate kept the third out,
since nothing committed. Restarting all three did not help. After 271 s I made the runbook's copy by hand, and the night went
on in 13 s. Nothing was lost, but four sound devices missed the window. The gate now stops all three when they cannot
commit, and makes that copy itself (28da909). The stall has not come up by chance since, so the evidence for the cure is
`tests/store/test_gate_stall.py`, which forces it, and not this campaign.

**The store crawled on starved cores** (second pass, seeds 3 and 7). Acknowledgements took up to 170 and 154 s. One store node had been
killed, and I had started four more emulations on the same cores, 1,280 devices in all. The gate's polls and the
clients' reads timed out again and again, and both runs recovered within seconds of the load's end. The gate's timeouts now
lengthen, and so do [the clients'](store-client.md). The later passes had no such added load.

**The audit crashed** on a capture file that a power cut had emptied. It now reports that file as not checked.

**One check was wrong.** It called old tensors "accepted" when their server had failed before it could answer. It now allows
no answer; had they been taken, the server's count of steps would differ from the device's. The change was reviewed.

**A store node's process ended** under a full disk, when it rewrote its settings, and was restarted. It now waits (28da909).

### Each role alone, at peak

300 sound devices and 578,000 examples on 8 saturated cores. The busiest server of each role was killed once and cut off once,
for 20 s, one fault at a time. No breach in either run. The longest wait during a fault:

| Commit | Split server | Aggregator | Coordinator | Store node |
| --- | --- | --- | --- | --- |
| 138c4f3 | 23.4 s | 22.4 s | 22.6 s | 22.4 s |
| 48aeabe | 18.0 s, a leg | 14.7 s | 19.6 s | 18.3 s |

The rest were updates waiting for their version, of which up to 20 s is the cycle itself.

### On seven virtual machines

One machine of 120 devices, three of one store node each, and three with a coordinator, an aggregator and two split servers;
commit 8b4c502. The same checker found no breach in either of two nights: 2,536 updates acknowledged, 516,988 examples,
**none lost or doubled**, and every device with no fault of its own merged in full. A wait is the longest that overlapped the fault.

| Fault | For | Examples a second before it | Longest wait |
| --- | --- | --- | --- |
| The ledger's leader and a server machine parted from the other servers; devices reach both sides | 136 s | 720 | 38 s, a leg |
| One way: nobody hears the ledger's leader, and a server machine hears nobody | 24 s | 290 | 25 s, a leg |
| Power cut of the ledger's leader, unsynced writes dropped | 12 s | 1,000 | 14 s, a merge |
| Power cut of all three store nodes, within two seconds | 28 s | 1,900 | 40 s with nothing saved |
| A server machine destroyed | for good | 1,470 | 37 s, a leg |
| A store machine destroyed, in the night's tail | for good | 80 | 12 s with nothing saved |

I closed the second night by hand, when only one misbehaving device was still training. No machine of devices lost power,
and the store machines' disks were not searched by this checker.

**Again on 48aeabe,** with 440 devices, and two cores for each machine of servers or of the store. One night, which closed by itself: 2,718 updates acknowledged,
635,365 examples, **none lost or doubled**, and all 190 devices with no fault of their own merged in full. Neither this checker nor the audit found a breach.

| Fault | For | Examples a second before it | Longest wait |
| --- | --- | --- | --- |
| The ledger's leader and a server machine parted from the other servers; devices reach both sides | 70 s | 1,620 | 38 s, a leg |
| One way: nobody hears the ledger's leader, and a server machine hears nobody | 30 s | 2,700 | 30 s, a leg |
| Power cut of the ledger's leader | 12 s | 2,230 | 27 s, a merge |
| Power cut of all three store nodes, within a second | 20 s | 2,050 | 39 s, a merge; 30 s with nothing saved |
| A server machine destroyed | for good | 2,460 | 37 s, a leg |
| Then the machine of the ledger's leader destroyed | for good | 1,470 | 14 s, a merge |

This time the disks of the four surviving server and store machines were searched too, and held no example. The power cuts spoilt the emulator's own search
of the store machines, and 20 updates have only their device's word for their stamps, since the server's log was destroyed. Again no machine of devices
lost power. A rehearsal on 95fef5d, with both partitions and the power cut of all three, had 1,422 updates acknowledged, no breach and a longest wait of 35 s.

### Can the checks still see a wrong merge?

The weights, the clip and levelling had all changed, so I broke the merge on purpose, in real nights of 12 devices (031bb63). The ids stayed right.

| What was broken | The audit | This checker, until then |
| --- | --- | --- |
| One update summed as nothing, twice, or reversed; or without its device's half | caught all four | **missed all four** |
| The first updates, which a new merge holds back, summed as nothing | caught | caught |
| Levelling reverses the sum, or takes all of it | caught both | caught both |
| The clip erases every device's half | **missed** | **missed** |

The checker had left sums to the audit, whose tolerance is the aggregator's own word. It now redoes them with a tolerance of its own, and catches
those four (95fef5d). In pass 5 the smallest of 4,321 updates was 231 times the audit's tolerance, and none weighed under 1.4% of the heaviest in
its version. In 1,086 merges the cosine of step and sum was at least 0.56.

The last row is a new blind spot. The clip used to lower an update's weight, which the ledger shows. It now acts before the probe is taken, so no
record shows it, and only unit tests say that it leaves an honest half alone.

### Poisoning

Of 200 devices, every twentieth sends NaN, or factors times 1,000. The bar is a held-out loss within 0.04 of a clean run's.

On the made-up tasks it holds: the worst was +0.015. But those are learnt almost perfectly, so I added the four tasks of real
text. There **it holds for the mean of three runs, and not for every single run**. All that was run:

| Real text | Worst rise with NaN | With 1,000-fold | Clean runs differ by up to |
| --- | --- | --- | --- |
| One after another, while the cores grew more crowded | +0.225 | +0.150 | |
| Side by side, on starved cores | +0.381 | +0.085 | 0.162 |
| Side by side on quiet cores, three times (138c4f3): single runs | +0.021 | **+0.047** | 0.063 |
| The same, the means of the three | +0.017 | +0.030 | |
| Run by the system's author: 240 devices on a quiet machine, means of three (653f563) | +0.017 | +0.038 | 0.056 |

The first comparison was unfair: the clean run had 81 versions and the others 56 and 52. Running them side by side was
reviewed and accepted. One run's noise is larger than the bar, so `benchmarks.robustness.faults`, which compares single runs, will
sometimes fail here; I left the bar as it is. The 1,000-fold devices do seem to cost 0.02 to 0.04 on some tasks. Crowded
cores cost more than either poison.

Paired simulations then showed that the clip did leak, and [it was mended](merging.md#the-clip-leaked). Real nights afterwards, one at a
time on four cores, on three workloads: the mean rise over the clean night, and the worst in any one night.

| | genus | category | define | subject | Worst |
| --- | --- | --- | --- | --- | --- |
| At 76121ff: a second clean night | +0.007 | +0.014 | -0.004 | +0.001 | +0.021 |
| 1,000-fold | -0.002 | +0.028 | +0.008 | +0.012 | **+0.043** |
| NaN | +0.021 | +0.022 | +0.008 | **+0.045** | **+0.065** |
| At 925b330, with a newer recipe: 1,000-fold | +0.005 | -0.001 | -0.003 | -0.007 | +0.028 |
| NaN | +0.040 | +0.018 | -0.003 | +0.017 | **+0.062** |
| The same devices honest, but with no examples | +0.033 | +0.024 | +0.010 | +0.010 | +0.048 |

**NaN still misses the bar in single nights,** five of these six. But it is no leak: those updates are refused, and the last row shows that
merely doing without their examples, up to 11% of a task's, costs about as much. Keeping the server's half of such an update might close the gap, but
would acknowledge examples to a device that is plainly broken, and they would never be trained again.

### The gate's copy of a log, and the client's learnt timeout

A second checker, who wrote neither, attacked both under recorded load, on two crowded cores, and compared every replica with
what the clients had been told. **No acknowledged write was lost or doubled.** There were two defects, both mended in a40c4e3.

| Trial | On 74d426c | On a40c4e3 |
| --- | --- | --- |
| The source or the target killed inside a copy: in a file, between the folders, around each rename. In 9 the lost disk then returned, whole or old | 18 of 18 up again, in 11 to 27 s | 4 of 4, in 10 to 13 s |
| A new node with no log of either stream, and the leader's disk emptied; the emptied node comes first in the group | **3 of 3 still down after 120 s** | 5 of 5 up, in 12 to 15 s |
| The same, the new node comes first | 5 of 5 up, in 10 to 16 s | |
| A quiet client that once saw 8 s replies writes through a follower, which is then cut from its peers | **16.1 s**, twice; 1.1 s without the learnt timeout | 1.1 s |
| Appends' pause when the leader is killed, seven times each | 4.2 to 8.2 s; 4.2 to 7.8 s without the learnt timeout | |
| Random crashes, 25 for each new seed | seeds 11 to 16: 161,200 entries, longest pause 27.7 s | seeds 17 and 18: 81,562 entries, longest pause 16.2 s |

I found the stall by reading, and then made it happen by killing a real joining node as its folders appeared. Its disk tied with
the empty one, which got the copies but lacks the servers' own Raft log, and nothing warned of it. I then followed the gate's
decisions through all 117,649 states of three small disks. In 36 it started a pair that could not elect and gave no warning, all of this
kind; now in none. No random crash needed the copy, so those runs show only that it does no harm.

A memory that fades could have brought back the fault that it was for. It has not: with 3.2 s added to the round trip, a quiet
client's appends took 10 s and its reads 12 to 22 s, and none failed. No test guards the fading itself. My first timings of a failover were
wrong, and I dropped them: stalling the client also stalled the test's relays, and so moved the leader.

These steps of [the store's page](../docs/store.md) had no test, and each worked when tried by hand: both ways out of "the newest log
lacks older messages" (the leader's own disk took 77 s, since the gate's patience had doubled); restarting a damaged leader while
another node fetches; a backup through the leader's death, and its restore through a crash of all three; and raising the quota.
Not tried: a power cut inside a copy, since a kill keeps unsynced writes.

### Changed tests that I reviewed

| Change | Verdict |
| --- | --- |
| Promise 5's sabotage is installed around the link, and stops the process if it no longer fits (80d2fc6) | As strict: the same ids in the same field, and the same assertions. |
| The store's random crashes wait for a real catch-up (508d1d2) | **Weaker.** It steered around the very stall that seed 2 then met. 28da909 puts the first wait back and demands recovery, which is stricter than either. |
| The loss without the gate gets six trials (f759576) | Sound. It is a control, which shows that a loss can happen; the tests of the gate still run once. |
| Two empty disks wait for an operator | Sound, and safer. The first version was never committed, so I judged from the journal. |
| `Trio.leader` confirms by a write (bfc6c52) | Stricter. |
| The audit's arithmetic without momentum (893e025) | **Weaker.** A lost or doubled update is still caught. But the excess is the aggregator's own word and bounded only in size, so a reversed step would pass. This checker requires the step to point along the sum (the cosine was at least 0.68 in 112 merges), and since 9d22a2f so does the audit. |
| The wording of the refusal to restore under running servers | As strict; the exit code is still asserted. |
| The stale-activation sabotage, the carried update that a backup lacks, and five batches for lost replies (c43c0ea) | As strict: the same assertions, and the second no longer races. |
| The memory cap's test: three sizes of device, one BLAS thread, an orderly end (3df8bd3, fb83b75, d126524) | Stricter. The same shares of the cap, now for scanners and tablets too. |
| The fuzzer: several lanes, shorter bursts, and `Open` attacked after the leg (edf9c82, b17dcc9, ce41210) | As many messages, and only `malformed` and `forged` may answer `Open`, so a spent ticket hides nothing. Slightly weaker: it no longer shows that a bad `Open` leaves an unused ticket good. |
| The warning for a stream with one log gives way to the copy (cf5b7c0, 7218594) | Stricter: the state that was only warned of must now recover, and the warning that remains has a test of its own. But no test had a node with no log of either stream, which hid the stall above. a40c4e3 adds two. |
| The gate's property test reads the stream from a copy's paths (7218594) | As strict: the same assertions, and it now fails if a log is copied where only messages should be. |
| The stall test's last checks become `check_recovery` (7218594) | As strict: the same checks and the same 120 s. |
| `Trio.resume` fails if the node has ended (7218594) | Stricter. It explains that one failure no further: who killed the node is still unknown. |
| The relay can delay, for the test of a slow store (fdea054) | Other tests are untouched, since the delay is 0. With the learnt timeout switched off the new test fails, as it should. |
| A disk in another place is refused (74d426c) | A new test; nothing was replaced. |
| The huge half's test applies the clip itself (6de8602) | The same bounds, but alone it no longer shows that an aggregator clips. I took the clip out of the aggregator, and the test of extreme tensors failed, so that is still guarded. A new test pins the clip's exact limit. |
| The merge's other tests name a device and a rate for each leg (6de8602) | As strict: the same assertions and tolerances. |
| Levelling's test expects a floor of the legs' mean, where it was 0.6 of it (e7957a6) | As strict: it follows the documented recipe, with the same tolerance. |
| The PEFT reference steps by the new optimizer, written out in torch (ee2bc6d, b192611) | The same tolerances, and its six steps reach those that shorten. A little less independent: the gradients are still torch's, but the step is its author's formula and not torch's Adam. |
| The plan's test allows 1% between 16 and 64 servers, where it allowed a millionth (925b330) | **Looser.** The new model gives 242.35 and 242.31 s, so the old bound could not hold, but 0.1% would. It now allows 0.1%. |
| The hostile tests' rig and knock on the store move to shared files; a light leg's lengths can be set (24218e6) | As strict: the same assertions and defaults. A new test shows again that a bad `Open` leaves an unused ticket good. |
| The clustering test's fleets (f623d15) | Stricter: four more, and the others are as they were. |
| The test of absurd claims failed now and then (e765db4, 48aeabe) | The coordinator was changed, and the test was not. Those commits only add tests. |
| The audit, the emulator and the campaign's seeds and limits, from 0670d4c to 48aeabe | Unchanged. |

## A minute with nothing saved

`test_the_promises_hold_through_the_real_commands` once found 61 s in which the fleet saved nothing, against its limit of 60, on a host with a load of about 400.
Only one device was still training. The store's leader lost its power five times running, 8 to 17 s apart, and each election took 4 to 8 s. Three of those cuts also took that device's split server.
Twice the store had a leader for 4 to 6 s and stored no version, which usually takes under a second. Syncs were taking 2 to 3 s on that host, which would explain it, and no other cause was found.
In eight more runs, at a load of about 130, the longest such gap was between 26 and 40 s. The test is unchanged.
