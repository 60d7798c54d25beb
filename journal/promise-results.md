# How each promise held, up to release 0.1.0

The list as it stood then, with each row's source and results. [Today's list](../docs/promises.md) has the same ids.

Listed on commit 850ef65 from the customer's specification, `README.md` and every file in `docs/`, and not from the code or the tests.
The ids are stable: add rows, and never renumber or weaken one. A source such as "protocol, HandIn" is `docs/protocol.md` at that
heading or word, as it then was. Where the specification promises more than the documents do, the specification is the yardstick.

[The runs](promise-runs.md) says how the rows were checked, and lists every run. "Held" means in those runs, and a bare number
is how many cases were judged. Bugs are numbered as in [the journal](bugs/README.md).
`tests/promises/PROMISES.md` was another list, of what the test suite checked. [The two were joined](promise-check.md).

## Saved updates

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| U1 | An update is called saved or carried only once it, its passes' versions and their records are durable, so it is still there after any failure that follows. | specification, promise 1; protocol, HandIn | Every answer "saved" or "carried" that a device got has an accepted record in the ledger that is read back after the last fault. | held: 3,021 updates. No power cut lost unsynced writes | held: 1,740. No power cut lost unsynced writes | held: 844 | held: 742. No power cut lost unsynced writes |
| U2 | Every acknowledged update is in exactly one version of its cluster: never in none, never in two. | specification, promise 1; README, promise 1; architecture, The promises | Count, for each acknowledged id, the versions that name it, after a last round with no faults. | held: 3,021 | held: 1,740 | held: 844 | held: 742 |
| U3 | An acknowledged update really counts in that version: only a rollback, a revocation or a restore gives it a weight of zero, and the ledger then says why. | architecture, promise 1; protocol, Lineages | The weight of each acknowledged update, and of the passes that it counts, is not zero or next to zero beside its peers'; each zero has a recorded cause. | **broken**: 8 of 3,021, with 1,956 examples, weighed under 2e-16 (bug 1) | held: 870 | held: 422 | held: 371 |
| U4 | No example is counted twice: a device's acknowledged updates cover consecutive ranges of its examples, with no overlap and no gap. | architecture, promise 1 and The ledger decides | Chain each device's tickets' positions and acknowledged counts; hash the examples of each pass, and find none in two acknowledged legs. | held: 3,021 updates, 482,599 examples | held: 871 | held: 422 | held: 371 |
| U5 | An update is accepted only when all the passes that it counts are in versions, each once, and they leave a trace in the weights. | architecture, The ledger decides; audit, promise 1 | The steps of each acknowledged receipt are covered, once and in order, by the replica's updates that versions name; no such update has a null change. | **broken**: all passes were in versions once, but 26 of 5,439 replica updates left no trace; 23 by bug 1, 3 by bug 2 | held: 2,357 | held: 945 | held: 1,184 |
| U6 | The first answer to a leg is final: for seven rounds a retry gets the same one, from any aggregator, whatever bytes it carries. | protocol, HandIn; architecture, promise 4 | Send each hand-in again, to other aggregators, in later rounds and with other bytes; compare the answers. | held: 585 retries, within a run's 8 rounds | held: 188 | held: 67 | held: 55 |
| U7 | A refused update is in no version, the device's position has not moved, and its examples are trained again. | protocol, HandIn; reference, Refusals | No version names a refused id; the device's next ticket starts at the same position. | held: 49 refusals | held: 34 | held: 4 | held: 16 |
| U8 | An update that arrives after its round has closed is carried into a later round or refused with a reason, never dropped in silence. | specification, promise 4; README, promise 4 | Each hand-in that was sent ends with an answer; "carried" ones are merged in a later round, "saved" ones were recorded before the close; each refusal has a listed reason. | held: 3,070 answers, 51 carried | held: 904 | held: 426 | held: 387 |
| U9 | A device keeps an update on disk, and sends it, until it has an answer, also across its own restart. | protocol, HandIn; scanner, Stopping | Kill devices while they send; each update that was ever sent is answered before that device's next ticket. | held: 3,129 hand-ins | held: 948 | held: 435 | held: 398 |
| U10 | Only the steps, examples and tokens that a split server counted, and nothing that the device claims, move its position. | protocol, Close; threat-model, What is protected | The ledger's count for each update equals the examples in the passes that the device really made in that leg, up to the receipt's step. | held: 3,021 | held: 870 | held: 422 | held: 371 |
| U11 | A device has one leg at a time, which starts at its position, and a new ticket voids its earlier leg. | architecture, The ledger decides; protocol, CheckIn | No update is first accepted after the same device's later ticket. | held: 3,021 | held: 870 | held: 422 | held: 371 |
| U12 | Updates of different ranks are merged without corruption: a version is finite, has the fixed rank, and is its parent plus the step that the named updates give. | specification, paragraphs 1 and 2; learning, The devices' layers | Load each fetched adapter: finite, of `recipe.version_rank`, and with a lower held-out loss than the base model. | held: 119 releases are finite, of rank 32 and better than the base. The sums were not redone | held for 38 releases, but **broken** on 21971c7 by a bug that has since been mended (finding 7). The sums were not redone | held for 72 releases. The sums were not redone | **broken**: 1 of 64 adapters, a stand-in, was worse than the base model (finding 33). The sums were not redone |
| U13 | Acknowledged work that is carried past a close keeps its weight in the next night, even if the night's version is held. | releases, Measuring | Hold an update back over a close; look at its weight in the version that names it. | held: 51 carried; not checked with a hold | held: 7. Not checked with a hold | held: 6. Not checked with a hold | held: 6 |

## Versions

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| V1 | A cluster's version numbers only rise, and no number of a leg or a version is ever used twice. | specification, promise 2; protocol, Numbers | Numbers rise in the ledger; no two devices hold a ticket for one leg; one version number always means the same bytes. | held: 9,432. One record can give several clusters' versions the same number, which harmed nothing | held: 2,732 | held: 1,203 | held: 1,478 |
| V2 | No device is handed a version older than one that it has trained on, across restarts, changes of cluster and the loss of its disk. | specification, promise 2; architecture, promise 2 | The versions on each device's tickets, recorded outside its disk, never fall. | held: 3,405 tickets | held: 1,037 | held: 446 | held: 391 |
| V3 | A device is never given an adapter to use that is older than a version that it has trained on. | releases, On a device | Compare each fetched version with the highest that the device had trained on when it asked. | held: 1,370 offers | held: 439 | held: 473 | held: 434 |
| V4 | What a device fetches, and what `export` and `ask` use, is a released version, never a held or unmeasured one. | releases, Measuring; audit, promise 2 | Each fetched or exported version has a release in the ledger. | held: 1,370 offers; `ask` not checked | held: 439. `ask` not checked | held: 473, and 52 answers of `ask` | held: 434, and the answers of `ask` |
| V5 | A download is checked against the ledger's hash before the link changes, so `adapter` is always a whole release, and the same on every device. | releases, On a device | Hash the fetched files on all devices, also after kills in mid-download; equal versions have equal hashes, and equal the export. | held: 1,632 copies and exports | held: 543 | held: 414 | held: 338 |
| V6 | The layers that a device is handed at `Open` are those of its ticket's version. | protocol, A night; architecture, A version | All devices that open one version, at any split server, get the same bytes. | held: 3,487 | held: 1,062 | held: 492 | held: 441 |
| V7 | After a rollback or a restore, old weights appear under a higher number than any that a device has seen. | protocol, Numbers; runbook, Restoring a backup | V1 to V3 across the command. | held: 153 tickets after one restore, and under V2 after 4 rollbacks | held: 57 | held: 55 | held: 62 |
| V8 | A version is accepted only from the cluster's current owner and on its current head, so two owners never fork a cluster. | architecture, The ledger decides and A step | Each cluster's versions form one chain, through pauses and partitions of its owner. | held: 5,779 merges | held: 1,602 | held: 636 | held: 949 |

## Gradients

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| G1 | A returned gradient applies only to the version, replica and step that made its prediction. | specification, promise 3; protocol, Stamps | The stamp of each accepted Backward and of its reply equal that of the prediction that the device used; leg and version are the ticket's. | held: 125,113 stamps and stored passes | held: 33,899 | held: 11,485 | held: 15,305 |
| G2 | Stale or mismatched tensors are refused with a reason and change nothing. | specification, promise 3; protocol, Stamps | Send earlier steps' tensors, other legs' and other versions' stamps in mid-leg; each is refused, and the leg's counts are as without them. | held: 939 of 939 refused | held: 294 | held: 87 | held: 63 |
| G3 | A request that is identical to the last gets the same reply, and is not counted again. | protocol, Stamps and Outcomes | Repeat Forward, Backward and Close; compare the replies and the receipt's counts. | held: 958 | held: 289 | held: 73 | held: 67 |
| G4 | A leg's steps go 0, 1, 2 and so on; a pass that the replica lost is taken again, and is never counted without being taken. | architecture, A step; audit, promise 3 | Follow the stamps of each leg; a receipt never counts more steps than the device has finished. | held: 68,190 | held: 18,839 | held: 6,403 | held: 8,335 |
| G5 | A tensor that is not finite, or an impossible gradient, ends the leg and never reaches a version. | protocol, Forward and Backward; threat-model | Send such tensors; they are refused, and later adapters are finite. | held: 26 gradients that were not finite; not checked for impossible ones | held: 22. Not checked for impossible ones | held: 4. Not checked for impossible ones | held: 12, impossible ones too |
| G6 | Over a night, all of one device's passes count for at most four of its cluster's median devices, whether or not it hands its legs in. | architecture, A step; threat-model, What is protected | Sum weight times examples over each device's passes that are in versions, and compare with the median device's. | **broken**: 8 of 1,083 devices' nights, by up to 6.7 times the median; 13 times in the small case (bug 8) | held: 320 | held: 267 | held: 183 |

## What leaves a device

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| P1 | Raw examples never leave a device: no request holds their text, token ids or labels. | specification, promise 5; README, promise 5 | Plant strings in the examples, and search every request before encryption, as text and as token ids. | held: 236,416 requests | held: 71,945 | held: 34,548 | held: 37,181 |
| P2 | Only activations, fingerprints and adapter factors leave a device (the documents add gradients, counters, losses and a bookmark). | specification, promise 5; architecture, promise 5 | List the fields that requests really carry. | **broken** against the specification, as the documents admit: the output's gradient, losses and a bookmark leave too | **broken** against the specification: the output's gradient, losses, counters and a bookmark still leave | **broken** against the specification, as before | **broken** against the specification, as before |
| P3 | No server stores or logs an example, an activation or a fingerprint; a device's history holds no example or tensor. | threat-model; clusters, The guarantee; reference, Health, metrics and logs | Search the servers' folders, the backup and the devices' histories for the planted strings and for fingerprints' bytes. | held for examples: 2,077 files. Not checked for activations or fingerprints | held: 1,503 files, for examples only | held: 2,574 files, for examples only | held: 2,118 files, for examples only |
| P4 | An example enters one fingerprint only: a device sends the same bytes again until its examples are trained, also after a restart. | clusters, The guarantee | The fingerprints that a device sends change only when it has new examples or has lost its disk. | held: 5,843 pairs of check-ins | held: 2,551 | held: no example was in two fingerprints (finding 30). Clones, which [break it](bugs/212-a-clone-fingerprints-its-originals-examples.md), not checked | held: no example was in two fingerprints (finding 35). Two clones did not show [the open bug](bugs/212-a-clone-fingerprints-its-originals-examples.md) |
| P5 | With `privacy.replace`, a matched secret never reaches a split server, a fingerprint, a held-back example or an adapter, and no file is changed. | privacy, Replace them on the device | Decode the tokens that the device trains on, and search them. | not checked | held: 1,363 texts and files. Adapters were not questioned | held: 4,146 texts and files. Adapters were not questioned | held: 1,727 texts. Adapters were not questioned |
| P6 | Held-back examples are never trained, and are erased on `forget` or when the device learns that it is revoked. | releases, Measuring; privacy, Forgetting | No example that was measured is in an acknowledged pass; the state folder has none after the command. | **broken**, harmlessly: after one of many lost disks, 8 examples that had been held back and measured were trained, once. Erasure not checked | held: 9,111, and erasure on `forget` and on a revocation | held: 7,647. Erasure not checked | held: 5,663. Erasure not checked |

## A device's data

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | Each example is trained once, however its file is appended to, rotated, renamed, compressed or rewritten. | data, Each example is trained once | Give each line a serial number; decode each acknowledged pass; no number comes twice. | held: 482,599 examples, with 114 rotations | held: 123,071 | held: 50,821 | held: 39,352 |
| D2 | No usable example is skipped in silence: each is acknowledged, held back, or reported as broken, skipped or unsure. | data; reference, Refusals ("None loses an example") | Every serial number that was written is in an acknowledged pass, is held back, or is within the reported counts. | held: 484,617 examples | held: 124,714 | held: 51,696 | held: 40,247, but for 5 that wait as too few, and are reported (finding 35) |
| D3 | After a lost, old or cloned disk, a device's position and bookmark come back from the ledger, and lines that were only added to are never trained twice. | data, After a lost, old or cloned disk; architecture, What survives what | D1 and D2 across restarts with an old or empty state folder. | held: 97 devices' runs with old or empty disks. Clones not checked | held: 33. Clones not checked | held: 35. Clones not checked | held: 33, with two clones, but for the same 5 |
| D4 | An unsure example is neither trained nor called saved, and its device is not "done". | data, Each example is trained once | Compare `status` with the device's passes. | not checked: no example was unsure at a run's end | held: one copied file of 200 lines, and then `--retrain-unsure` | not checked | held for one device's 47 unsure lines, which `status` counted |
| D5 | A device with two tasks trains each in its own cluster, and examples of a named task train there. | clusters, Choosing one and Saying what the tasks are | The true task of each acknowledged pass's examples matches its ticket's cluster. | **broken** in a fleet's first seconds, as the documents allow: 2 of 3,021 legs, of about 40 examples. Named tasks not checked | **broken**: 21 of 871 legs, all after the operator retired their task's only cluster (finding 4; see 7 too). Named tasks not checked | **broken**: 6 of 422 legs, all after the operator retired their task's only cluster (finding 4) | held: 371. In seed 107007 the retired task had no examples left to put in another's cluster |
| D6 | A device's limits hold (memory, bytes a night, "not now"), and none of them loses an example. | scanner | Measure the process and its link; D2 afterwards. | not checked, but that "not now" lost no example | held: 80 MB of 110, 5.7 MB of 6 on the link, and three pauses in mid-leg | held: 5.0 MB of 6 on the link. Memory not checked | held: 5.5 MB of 6 on the link, at most 94 MB of 110 to 320, and 141 MB of 160 with long queues |
| D7 | A device that is stopped hands in the steps that it has done; one whose disk is full says so, and goes on when there is room. | scanner, Stopping; runbook, On a device | Send SIGTERM or fill the disk in mid-leg; look at the hand-in, the exit status and the wait. | **broken**: 11 times a device in mid-leg stayed idle for 36 to 60 s after its disk had room (bug 55). 120 stops were clean | held: 41 | held: 33 | held: 48 |

## Failures

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| F1 | Killing, pausing, cutting off or restarting any node may cost time, and never breaks one of the five promises. | architecture, The promises; README | All rows above, under random and overlapping faults. | held for the five promises as counts, through 498 faults of servers and 974 of devices; but see U3 and U5 | held for the five promises as counts, through 419 faults of servers and devices | held for the five promises as counts, through 386 faults | held for the five promises as counts, through 450 faults, and three pauses across a `rebase` |
| F2 | The failure of one server pauses its work for less than 60 s, if another of its role and two store nodes are running. | architecture, The promises | The longest time in which a device with a leg or an update made no progress, under one fault at a time. | **broken**: 77 and 80 s, in a cut of 75 s (bug 46). Otherwise at most 18 s in 12 kinds of cut link, and 10 s under other single faults | held: 210 | held: 461 | held: 172 |
| F3 | No failure of one server stalls a working device for 30 s. | README, Measured (the aim, and the full night's result) | As F2, with the lower limit; includes long acknowledgements at a night's end. | **broken**: the same. With no fault near, an acknowledgement took 7.2 s at most, at this size | **broken**: 4 of 210 waits, of 32 to 37 s, under one cut link (finding 9) | held: 461 | held: 172 |
| F4 | Devices with no fault of their own are merged in full if the window allows. | architecture, The promises; specification ("must finish the round") | At each close, every such device's usable examples are acknowledged. | **broken** after a restore: 9 of 30 devices were stuck until the round was closed by hand (bug 20). Otherwise held: 562 | held: 272 | held: 146 | **flagged**: 7 of 97 times a device's examples waited for a later night. It was told why (findings 34 and 35) |
| F5 | Slow or silent devices do not stall the others. | specification, paragraph 1 and Failures; architecture, A step | Pause devices in mid-step, and measure the others' steps. | held: 25 waits, none of 30 s | held: 9 | held: 2 | held: 1 |
| F6 | A cluster whose owner is lost is taken over after 4 s of silence, and an owner that is at work publishes a version every few seconds. | architecture, A version and What survives what | The gaps between versions of a cluster while its devices make passes or its updates wait. | held: 767 updates were merged within 15 s. A backlog of hundreds cannot be made with 30 devices | held: 263 | held: 238. One gap of 17 s under a cut link (seed 81008) | held: 179 |
| F7 | With one store node down the night goes on; with two down everything waits, nothing is lost, and it goes on when they return. | runbook, A store node is down; store | U1 and U2 across such faults; progress resumes unaided. | held: 2 times with two nodes down, and many with one | held: once with two nodes down, and often with one | held: once with two nodes down, and often with one | held: once with two nodes down, and often with one |
| F8 | The store keeps all that it acknowledged with one bad disk at a time (old, empty, full or damaged), and the node rejoins by itself. | store, What it promises; runbook | U1 and U2 across such faults; `scrub` ends clean. | held: 35 old or empty disks and 24 full ones; 45 of 45 mornings' scrubs came clean. Damaged disks not checked | held: 18 scrubs. Damaged disks not checked | held: 30 scrubs, and 5 damages | held: 22 scrubs, and 3 damages |
| F9 | After the power is cut everywhere, starting the nodes is all that is needed. | runbook, A store node is down | Kill every server at once, start them, and look for progress and U1. | held: 2 times | held when killed. **Broken** by [a real cut just after a deletion](bugs/179-a-power-cut-after-a-deletion-stops-the-store.md), since mended unless a node was also far behind or has lost its disk, and fewer than two disks are marked whole | held when killed, once. No real cut was tried | held when killed, once. No real cut was tried |
| F10 | When the store is full, writes are refused, nothing false is acknowledged, devices keep their updates, and `status` says so. | runbook, The store is full | Fill the disks; U1; read `status`. | **broken**: nothing false was acknowledged, but `status` blamed the peers or the leader in 4 of 4 looks (bug 55) | held: one look at `status`, with all three disks full | held: 1 | held: 1 |
| F11 | `fleettune up` restarts a server that ends, and no server or device crashes or hangs because of another's failure. | runbook, A server is down | Count exits and tracebacks that no fault caused; every process answers at the end. | held: no traceback or unexplained end. 10 devices that were still joining gave up with one line | held here, but **broken** on 21971c7 by a harmless traceback, since mended (finding 8) | held: 298 | held: 220 |
| F12 | `fleettune restart` and `reload` lose no leg. | runbook, Routine changes | No leg that is under way during the command ends refused or abandoned. | held: 161 legs through 8 restarts; `reload` not checked | held: 59. `reload` not checked | held: 21 | held: 22, with `reload` |
| F13 | A round closes when every enrolled device is done or refused, when its window ends, or when told to, and never on silence. | architecture, Admission | Compare each close with the devices' records and the operator's commands. | held: 969 | held: 380 | held: 241 | held: 175. The 10 that were flagged had been refused (finding 35) |
| F14 | A flood of devices waits on the devices: no server's memory outgrows its budget. | specification, Failures; architecture, Admission | Start all devices at once, and sample the servers' memory. | not checked | held: 500 more devices at once, which opened 447 legs and made no passes | not checked | held: 400 devices at once, through two kills |
| F15 | A device that reaches no server, or is told a server is crowded, gives it up after 8 s of silence and goes on at another. | protocol, Outcomes | The length of each call to a paused or cut-off server. | held: 17,087 calls that got no answer; for Close, see F2 | held: 7,284 | held: 2,716 | held: 3,577 |

## Releases and the operator

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| R1 | A night's last version is released only if it measures no worse than the last release and the base model; a worse one is held. | releases, Measuring | Train a night on wrong labels; measure what devices then fetch on examples of your own. | held: 119 releases; 3 of 3 nights of shuffled labels were held | held: 38 | held: 72 | **broken**: 1 of 64, the same stand-in. A sound night was held (finding 33) |
| R2 | After a hold or a rollback, devices get the released weights under a new number, and the next night begins from them. | releases, Measuring; runbook, A version is worse | Compare the fetched bytes before and after. | held: 7 | held: 2 | held: 3 | held: 3 |
| R3 | Every closed round gets its verdict, and each device then fetches the release by itself. | releases, Measuring and On a device | After each night, every live device holds its cluster's released version. | **broken**: 20 of 423 times a device lacked its release, each after a lost disk (bug 40) | held: 114 | **broken**: at least ten wiped devices lacked a release after a night that was not measured (finding 29). Mended since (bug 215) | held: 78, and 72 holdings after 11 lost disks. One device kept a retired cluster's adapter, as documented |
| R4 | A revoked device gets no ticket, no piece of the model and no saved update from then on, and its unmerged updates get a weight of zero. | runbook, A device is stolen; threat-model | Revoke a device in mid-leg; look at its later replies and the ledger. | held: 4 revocations | held: 2 | held: 2 | held: 2 |
| R5 | A revocation mutes no other device's acknowledged work, and a rollback changes no other cluster. | audit, promise 1; runbook, A version is worse | Weights of others' updates across the command. | held: the one update that a revocation muted was the device's own. Rollback's other clusters not checked | not checked: the one revocation muted no update | held: 15 | held: 2 |
| R6 | A backup is safe at any time, and a restore loses only what came after it, and names anything else. | runbook, Backing up and Restoring a backup | Back up in mid-round, restore, and compare with the devices' records; D1, D2 and V7 afterwards. | **broken**: one restore lost only what came after its backup, and that was trained again once; but the night hung (bug 20) | held: one restore in mid-round | held: one restore in mid-round, and one after `rekey` | held: one restore in mid-round |
| R7 | `fleettune status` tells the truth about the round, the servers, each device and each update. | runbook, first lines; audit | Compare its counts and states with the devices' records and the faults. | held: 738 counts and lists of servers, with no fault near. See F10 | held: 262 | held: 406 | held: 342 |
| R8 | `fleettune audit` exits with 1 if a promise was broken, and not otherwise; what it cannot know is "not checked". | audit, The audit | Compare its verdict with the independent one. | **broken**: in 1 of 6 runs it gave no verdict and exited with 1 (bug 70). It saw none of bugs 1, 2 and 8. After the restore it called lost and retrained examples counted twice | held in 5 runs, but **broken** on 47a7725 by a bug that has since been mended (finding 6). Not judged after a restore | held in 5 runs. Not judged after a restore | held in 4 runs. Not judged after a restore |
| R9 | `fleettune archive` holds every record once, or says what was trimmed. | ledger, The archive | Every ticket and answer that a device got has its line. | held: 3,558 tickets | held: 1,094 | held: 501 | held: 453 |
| R10 | Devices are grouped by task: each task's devices end in one cluster, and unrelated tasks are not united. | specification, paragraph 1; clusters | Compare tickets' clusters with the true tasks. | **broken** in 2 of 7 runs, as the documents allow: a first night founded a second cluster for one task, which took 1,098 and 156 examples and was then left | **broken** in 1 of 5 runs, by the same retirement (finding 4) | **broken** in 1 of 7 runs, by the same retirement (finding 4) | **broken** in 1 of 5 runs: a retirement joined two tasks in a fleet of eight ([bug 131](bugs/131-a-retired-task-trains-in-another.md), open in part) |
| R11 | Acknowledged updates of a retired cluster are still merged, and its versions can still be exported. | clusters, Saying what the tasks are | Retire a cluster in mid-round; U2. | held: 65 updates; one retirement | held: 68 | held: 17 | held: 41 |
| R12 | A mistake at the command line, or a failure under a command, ends with one line and code 1. | reference, Commands | No command that is run during the faults ends in a traceback, or hangs. | held: 1,695 commands | held: 622 | held: 897 | held: 756 |

## Security

| Id | Promise | Source | How a client-side record checks it | Result on 850ef65 | Result on 5258dfb | Result on caf93bb | Result on c988abf |
| --- | --- | --- | --- | --- | --- | --- | --- |
| S1 | Only an enrolled device's certificate gets past a server, and no device can reach the store, pose as a server or use another's ticket or receipt. | protocol, Identity; threat-model, What is protected | Try each with a device's keys. | held: 757 forged or borrowed receipts. Certificates and the store not checked | held: 401. Certificates and the store not checked | held: 160, and calls to the store's ports | held: 138, and calls to the store's ports |
| S2 | A token works only until it expires, is used up or is withdrawn, and a revoked name never returns, even after a restore. | threat-model, Who holds which secret; runbook | Join with such tokens. | held: 7 used tokens and revoked names; not across a restore | held: 6. Not across a restore | held: 8. No revoked name across a restore | held: 6. No revoked name across a restore |
| S3 | No message that a device can send crashes a server or makes it read more than its limit. | protocol, Outcomes; threat-model | Send malformed and huge messages; F11. | not checked | held: about 1,800 spoilt messages. Of 42 of 64 MB, no server took over 140 KB | held: about 1,500 spoilt messages and calls | held: about 1,400 spoilt messages and calls in one run, and more in another |

## Where the documents promise less than the specification, or admit a breach, on 850ef65

[The journal](known-faults.md) says what became of each, and [the known issues](../docs/known-issues.md) what is still open.

| Id | The promise | What the documents allow or admit | Source | Rows |
| --- | --- | --- | --- | --- |
| L1 | Only activations, fingerprints and adapter factors leave a device. | The gradient at the output, losses, exact lengths, counters, the choice of a cluster and a bookmark leave too. | README, promise 5; threat-model, What leaves a device | P2 |
| L2 | Raw examples never leave a device. | A split server can rebuild nearly all of the text, a dishonest coordinator can draw an example out, and an adapter can repeat a secret to any device (38 of 40 seen ten times; the defence is off by default). | README; threat-model; clusters, The guarantee | P1, P5 |
| L3 | An update is saved once *its cluster aggregator* acknowledges it. | Any aggregator acknowledges it, whether or not it owns the cluster. | architecture; protocol, HandIn | U1 |
| L4 | Every acknowledged update is never lost. | A rollback, a revocation or a restore gives acknowledged updates a weight of zero, and their examples are not trained again. A revocation mutes replica updates that also hold other devices' passes. | architecture, promise 1; protocol, Lineages; runbook | U3, R5 |
| L5 | The same. | A hold sets aside a whole night's acknowledged examples, which are not trained again. | releases, Measuring | U3, R1 |
| L6 | The same. | A restore loses what came after the backup; two lost disks, or a wrong `vouch`, can lose acknowledged updates "without notice"; one case leaves the store down for good ("A known limit"). | runbook; store, When something goes wrong | U1, F8, R6 |
| L7 | The same. | A device with many examples trains them "at a lower weight", with no floor; steps of few tokens or few devices "hardly enter" the published mean; a new replica drops its lead over the mean. The README admits tiny steps that "left no trace". | architecture, A step; learning, The replica; README, Measured | U3, U5 |
| L8 | Never counted twice. | Passes that were stored and not handed in stay in the adapter, and their examples are trained again. Lines rewritten during a gap, or lost in a restore, are trained again. | architecture, A version; data | U4, D1 |
| L9 | The same. | The store recognises a resent append for only 15 minutes. | store, What it promises | U2 |
| L10 | No device is ever handed a version older than one that it has trained on. | To measure, it is shown the first layer of the older, released version. After a hold or a rollback it gets older weights under a new number. | releases, On a device; protocol, Numbers | V2, V7 |
| L11 | Gradients apply only to the server-side version that produced them; nothing stale is mixed in. | A slow lane's step is taken from an earlier copy of the weights and merged later. A device's own layers stay on the version that it was handed, and its update, "a leg old", is merged into a later one. | architecture, A step and A version; learning | G1 |
| L12 | A late update is refused with a reason or carried. | A retry after seven rounds, or after a revocation, is refused even if the update was saved. | protocol, HandIn | U6 |
| L13 | Slow devices must not stall everyone else. | Hostile devices that keep calling keep their slots, and as many as there are slots stop the night. One device that is switched off keeps the round open for its whole window. | threat-model, What is not; reference, `close_at_share` | F5, F13 |
| L14 | Updates are merged without corruption. | Poisoning, liars who are a third or half of a cluster, and a spoilt tail are not protected against. The README admits that a device passed its allowance by 5%. | threat-model, What is not; README, Measured | G6, U12 |
| L15 | Devices are grouped by task. | Tasks that look alike share a cluster until declared; a small new task may wait some nights; depots with no label in common are taken for tasks; tasks that alternate line by line are not told apart. | README, Limits; clusters | R10, D5 |
| L16 | (The documents' own) only a version that is no worse is released. | Wrong labels can found a cluster and be released there; two wrong nights pass as a change; the first version may be released unmeasured. | releases, Measuring; README, Limits | R1 |
| L17 | (The documents' own) any server may be killed at any moment. | A store node starts only while both of its peers answer, so a second restart while one is down stops the store until an operator vouches. | README, Limits; store, The start gate | F7 |
| L18 | (The documents' own) no stall of 30 s. | A device's own full disk stalls it for 67 s; the architecture promises only 60 s. | README, Measured; architecture | F3, D7 |
| L19 | (The documents' own) each example is trained once. | After a lost disk, held-back examples are "taken for saved", and up to a third of new files may be unsure. | data | D2, D3 |
| L20 | (The documents' own) the byte cap covers all that crosses the link. | An unanswered update, calls for the next round and a manual `fetch` may pass it. | scanner; releases, On a device | D6 |
| L21 | (The documents' own) the audit checks each promise. | It does not redo the optimizer, trusts an aggregator's probes and weights, checks promise 5 only in an emulation, and exits with 0 for "not checked". | audit | R8 |
| L22 | Up to 1,000 machines, and 40,000 devices of 1 to 24 GB. | 1,000 machines ran for two minutes with no audit; devices were only emulated; nothing had run on a GPU. Two small nights now have. | README, Measured and Limits | none |
| L23 | (The documents' own) servers are protected from devices and the network. | Any server's keys can write any record and cannot be revoked; a revoked device still passes the handshake; one machine can fill all connections; nothing is encrypted on disk. | threat-model | S1 |
