# The faults that were known

On `850ef65`, 33 faults were known and left, and the documents made 23 admissions (L1 to L23 of [the promises](promise-results.md)). This says what became of each.
A number is a bug's, whose file in [the index](bugs/README.md) has its test and any attempt that failed. *Open* means that the README has it among the known issues.
*Left* means that it loses no data and gives no wrong answer, and nothing was tried.

## The 33

| | Fault | End |
| --- | --- | --- |
| 1 | Examples were saved at no weight | Mended: 1 |
| 2 | Wrong labels founded a cluster, past the evaluation set | Mended: 27, which also tells of wholly rewritten prompts with no set |
| 3 | A hold dropped a carried update, uncounted | Mended: 5. It is counted, and not trained again: see row 22 |
| 4, 5, 29 | A rebase dropped carried updates, and left old adapters and blobs | Mended: 16, and [a rebase called the updates that it dropped merged](bugs/129-a-rebase-called-dropped-updates-merged.md). An ended cluster still keeps its last versions, which promise R11 needs |
| 6 | A first version went out unmeasured. Wrong labels pass on a first night, or on two running | Mended: 28 and 29. For the rest see 108. On a first night, with no evaluation set, nothing says what is right, so there is no fix |
| 7, 8 | Carried updates and small steps left no trace | Mended: 4 and 2 |
| 9 | An owner took a rollback for its own version | Mended: 7 |
| 10 | Thieves in the tail, and liars who are half of a cluster | See 2 and 83. No fix for a half: the honest half then looks just as they do |
| 11 | Slots and connections were hoarded | Mended: 45. See 44 and 48 |
| 12, 13 | The allowance was passed, and lost legs had no bound | Mended: 8, which also tells of a late crowd |
| 14 | A revoked device's passes went on moving a cluster | Mended: 10, which also tells of the lead |
| 15 | A backlog held up versions | Mended: 53 |
| 16 | Tasks were wrongly joined | Small devices are mended: 30. For tasks that look alike see 107 and 82 |
| 17 | A coordinator reads the choice of a centre | See 80 |
| 18, 19, 20 | Full disks stalled a device, and misled | Mended: 55 |
| 21 | A restore undid rollbacks and retirements. A rollback does not reach clusters founded from what it discards | Mended: 89 and 90. The second has no fix that keeps promise R5, but `rollback` now names them all: [a rollback named only a cluster's children](bugs/133-a-rollback-named-only-a-clusters-children.md) |
| 22 | A hold sets honest devices' examples aside for good | Open, after two attempts: [a hold sets honest devices' examples aside for good](bugs/123-a-hold-sets-honest-examples-aside.md) |
| 23 | Passes that were stored and not handed in count twice | See [passes beyond a receipt counted twice](bugs/147-passes-beyond-a-receipt-counted-twice.md) |
| 24 | The store stays down when it cannot tell. A resent append lands twice | See 109. Mended: 79, and [a resent command could act twice](bugs/130-a-resent-command-acted-twice.md) |
| 25 | A lost key stayed valid. Servers are trusted. Text can be rebuilt, and secrets repeated | Mended: 50. For the rest see L2 and L23 |
| 26 | After a lost disk, held-back lines counted as saved, and new files are unsure | Mended: 104, and [after a lost disk, held-back lines counted as saved, and hid missing ones](bugs/144-held-back-lines-hid-missing-ones.md). See [among hundreds of old files, new ones are unsure after a lost disk](bugs/146-new-files-are-unsure-among-hundreds-of-old-ones.md) |
| 27 | A gloomy forecast | Mended: [early in a round, the forecast foretold a shortfall that did not come](bugs/153-the-forecast-was-gloomy-early-in-a-round.md) |
| 28 | The byte cap was passed | See 73, and [what a device repeated passed its byte cap](bugs/149-repeats-passed-the-byte-cap.md) |
| 30 | A barge raises a split server's memory by over a quarter | Still so: 198 MB with 300 callers and 329 with 4,000. It goes with the connections, of which each slot needs one, and stops there. Smaller windows and fewer readers [were tried before](flood-benchmark.md), and failed |
| 31 | A power cut blinded the audit. Healing a partition costs a second pause | Mended: [a power cut blinded the audit](bugs/128-a-power-cut-blinded-the-audit.md). The pause is left: it is an election in NATS, of 13 s where 30 are allowed |
| 32 | A verdict waited for wiped devices. A fast store clock expires tokens early | Mended: [a verdict waited for a wiped device](bugs/137-a-verdict-waited-for-a-wiped-device.md). The second has no fix: while no server runs, that clock is the only one, and without it a token would outlive its term |
| 33 | Nothing converts a ledger when `RULES` rises | Left. Servers refuse such a ledger, and change nothing |

## The 23

| | Admission | End |
| --- | --- | --- |
| L1 | More leaves a device than activations, fingerprints and factors | No fix. The server's layers need the gradient at the output, and to work it out itself a server would need the labels. The losses and the bookmark are what releases and promise 1 rest on |
| L2 | Text can be rebuilt, and an adapter can repeat a secret | No fix for a split server, in this design: what it must be sent to train on determines the text. See 80 for the coordinator, and 61 for secrets with a pattern. Differential privacy for the others was not tried |
| L3 | Any aggregator acknowledges | Left. The answer is the ledger's, so it is the same from each |
| L4 | A rollback, a revocation or a restore gives updates no weight | A revocation mutes no other device's work, and the rest is counted: 5 and 10. No fix for what is left, which is what the operator asked for |
| L5 | A hold sets a night aside | Row 22 |
| L6 | A restore, two lost disks or a wrong `vouch` can lose updates | No fix: what is on no disk and in no backup is gone. See 11 to 14, and 109 |
| L7 | Weights had no floor, and small steps and the lead were dropped | Mended: 1 and 3. See 2 |
| L8 | Some examples are trained again | Rows 23 and 26, and 64. After a restore they must be, since their updates are gone |
| L9 | A resent append is known for 15 minutes | Row 24 |
| L10 | Older weights are measured, or released under a new number | No fix: a gate must compare with the release, and a hold must go back to it. Neither is trained under an old number |
| L11 | A slow lane's gradient met later weights | Mended: 6. A device's own update is still a leg old, and is merged as a change, not applied as a gradient |
| L12 | A late retry is refused though it was saved | Mended: [a late retry of a saved update was refused](bugs/124-a-late-retry-of-a-saved-update-was-refused.md). A revoked device is still told only that it is revoked, as promise R4 demands |
| L13 | Hostile devices keep their slots. One that is off keeps the round open | Mended: 45. No fix for the second: it looks the same as one whose carrier has failed. `close_at_share` ends the wait |
| L14 | Poison, liars, a spoilt tail, and the allowance | Rows 10 and 12. No fix for poison that is plausible: no server sees an example |
| L15 | Tasks that look alike share a cluster | Row 16 |
| L16 | Wrong labels can be released | Rows 2 and 6 |
| L17 | A store node needs both peers to start | See 109 |
| L18 | A device's full disk stalled it | Mended: 55 |
| L19, L20 | A lost disk, and the byte cap | Rows 26 and 28 |
| L21 | The audit takes much on trust | It now sees each of bugs 1 to 10: see below. No fix for an owner that lies with care, short of doing its work again, which needs every gradient kept. Promise 5 needs planted strings, and a script can demand `held` |
| L22 | Nothing ran on a GPU, on real devices, or for a night on 1,000 machines | [Two small nights](gpu.md#on-a-real-one) ran on a GPU. The rest is left: there were none to run on |
| L23 | Any server can write any record, and nothing is encrypted on disk | Left, for those two. See 44 and 58 for connections and revoked devices |

## Does the audit see bugs 1 to 10?

Each fault was put back, and both `fleettune audit` and the checks of `tests/promises/` had to fail.

| Bug | Put back into | Check | Kept in |
| --- | --- | --- | --- |
| 1, 8 | A real night | 1b, 1k | `test_pulls.py` and `test_promises.py`, on a run's records |
| 2, 3, 4, 9 | A real night | 1h, 1n | `test_broken_systems.py`; 4 for the checker in `test_promises.py` |
| 5, 10 | The rules | 1l, 1m | `test_old_faults.py` |
| 6 | A real night | 3f | `test_promises.py`, on a run's records |
| 7 | A real owner | 1h | `test_old_faults.py` |

Neither saw 5, 9 or 10 at first, and each has a new check. Bug 6 shows only once a version has come between a slow step's beginning and its end: in a night with four slow passes it did not.
One step that an owner skips, among others in the same version, still shows in no record.

What saw bugs 1 and 2 by chance is now exact: a floor on each leg's weight, and on each step's share of its version. That a cluster's steps follow its sums was judged by
the mean cosine of 64-value probes. In 22 merges that was 0.07 to 0.59, and a lone small merge failed it by chance. Each merge now records its step's exact inner products, with its sum and with the earlier momentum.
Together they must be positive in every merge, and the first on the whole. The probes' mean must still be positive, in each cluster and over all, unless it is within six standard deviations of those figures.
So only an owner that misstates them, in a run of a very few merges, can pass where it would have failed. `tests/promises/test_directions.py` has both sides.

## Tests that had been loosened

| Test | Now |
| --- | --- |
| The morning and the mishaps, without discovery | Back on the shipped settings |
| Wrong labels that found a cluster each night | Back, as: they get no further than at home. The old count of four nights is 108's |
| A rollback reaches founded clusters | It cannot be back beside promise R5. The same family of clusters must now be named |
| 1b, 1g, 1h, 1k, the rebase, a carried update under a hold | Stricter than they were: bugs 1 to 8, and 16 |
| 1f and 3b, near a fault | Unchanged: row 23 |
| The gate's tolerance | Back at 0.01 where the evidence can show it: [a small loss was released however surely it was measured](bugs/151-small-sure-losses-were-released.md) |
| 200 devices of 25 examples | Back, in `test_small_devices.py`. None is misplaced, but the old bar of 95% placed is met only on the second night: on the first, 60 have under 16 examples and wait, as bug 30's fix requires |
| A split server's demand | Unchanged. The old limits were those of a rule that starved servers beside a slow lane. A slow lane's window has a test |
| The store without its gate | Unchanged. It is a control, and the old form waited for a race inside NATS |
| One update left out of a replica | Back, beside the frozen replica |

## Tests that failed now and then

- **The fuzzer.** The message of its one failure was lost. The likeliest cause is mended: [an idle owner kept its last snapshot](bugs/138-an-idle-owner-kept-its-last-snapshot.md). 50,000 messages for each call passed.
- **The paused leader.** Its cause is still unknown, and it passed 18 more times of 18 under load. Nothing in the test or the node sends SIGKILL there.
- **The six tests against llama.cpp** pass with `llama-cpp-python` 0.3.38. It takes minutes to build, so `.ci/run` still skips them.
