# Bugs

One file for each: how it showed, its cause, the fix, the test, and what the fix cost. Bugs 1 to 77 were reproduced on `850ef65`.
The rest below 700 were found while those were mended, or were known limits. Those from 700 were found on `66e4b0a1`, or in the fixes since. What is open is also among [the known issues](../../README.md#known-issues).

| | Bug | State |
| --- | --- | --- |
| 1 | [Examples were saved at no weight](01-examples-were-saved-at-no-weight.md) | mended |
| 2 | [The published mean left out slow, late and small work](02-the-mean-left-out-late-work.md) | mended |
| 3 | [An owner's restart dropped acknowledged training](03-a-restart-dropped-the-lead.md) | mended |
| 4 | [Carried updates, and a night's last, hardly moved the devices' layers](04-carried-updates-moved-nothing.md) | mended |
| 5 | [A hold dropped a carried update, and did not count it](05-a-hold-dropped-a-carried-update-uncounted.md) | mended |
| 6 | [A slow lane's gradient was applied to later weights](06-slow-gradients-met-later-weights.md) | mended |
| 7 | [An owner took a rollback for its own version](07-an-owner-took-a-rollback-for-its-own.md) | mended |
| 8 | [The first caller was its own median](08-the-first-caller-was-its-own-median.md) | mended |
| 9 | [A new replica forgot how many passes are usual](09-a-new-replica-forgot-the-usual-passes.md) | mended |
| 10 | [A revocation missed a cluster that its device had left](10-a-revocation-missed-a-cluster-that-its-device-had-left.md) | mended, with a limit |
| 11 | [A disk from before a restore overwrote the store](11-a-disk-from-before-a-restore-overwrote-the-store.md) | mended |
| 12 | [`scrub` and `backup` trusted a damaged leader](12-scrub-and-backup-trusted-a-damaged-leader.md) | mended |
| 13 | [A server that slept through a restore deleted the release](13-a-server-that-slept-through-a-restore-deleted-the-release.md) | mended |
| 14 | [A backup in mid-round lacked every head](14-a-backup-in-mid-round-lacked-every-head.md) | mended |
| 15 | [A corrected host name began an empty deployment](15-a-renamed-host-began-an-empty-deployment.md) | mended |
| 16 | [A rebase dropped carried updates, and left the old model's adapters about](16-what-a-rebase-left-behind.md) | mended |
| 17 | [Devices kept what a restore had undone](17-devices-kept-what-a-restore-undid.md) | mended |
| 18 | [A device deleted files that it had not made](18-a-device-deleted-files-that-it-had-not-made.md) | mended |
| 19 | [A half-finished restore was served](19-a-half-finished-restore-was-served.md) | mended |
| 20 | [A restore in mid-round hung the night](20-a-restore-in-mid-round-hung-the-night.md) | mended |
| 21 | [One flipped bit kept the store down](21-one-flipped-bit-kept-the-store-down.md) | mended |
| 22 | [An adapter that did not fit filled the device's disk for good](22-an-adapter-filled-the-devices-disk.md) | mended |
| 23 | [An imported adapter was swept](23-an-imported-adapter-was-swept.md) | mended |
| 24 | [A used folder was taken for this one's](24-a-used-folder-was-taken-for-this-ones.md) | mended |
| 25 | [A night's only trainer was its whole panel](25-one-device-released-a-wrecked-adapter.md) | mended |
| 26 | [Long answers hid a wrecked adapter](26-long-answers-hid-a-wrecked-adapter.md) | mended |
| 27 | [Wrong labels founded a cluster and passed the evaluation set](27-wrong-labels-founded-a-cluster.md) | mended |
| 28 | [One wrong night passed as a change](28-one-wrong-night-passed-as-a-change.md) | mended |
| 29 | [No evidence counted as no worse](29-no-evidence-counted-as-no-worse.md) | mended |
| 30 | [A device with a few examples was placed by noise](30-a-few-examples-were-placed-by-noise.md) | mended |
| 31 | [Held-back examples were of another task](31-held-back-examples-were-of-another-task.md) | mended |
| 32 | [One vote held a night](32-one-vote-held-a-night.md) | mended |
| 33 | [Declaring two twin tasks did not part them](33-declared-twins-were-not-parted.md) | mended |
| 34 | [Declaring a task gave its devices a worse adapter](34-declaring-a-task-gave-a-worse-adapter.md) | mended |
| 35 | [One task became two clusters](35-one-task-became-two-clusters.md) | mended |
| 36 | [The next round cancelled a verdict](36-the-next-round-cancelled-a-verdict.md) | mended |
| 37 | [Small losses on the evaluation set added up](37-small-losses-added-up.md) | mended |
| 38 | [A small task joined a cluster that answered it wrongly, with no notice](38-a-small-task-was-failed-in-silence.md) | mended |
| 39 | [The parent's release was never served](39-the-stand-in-was-never-served.md) | mended |
| 40 | [A wiped device fetched no release](40-a-wiped-device-fetched-no-release.md) | mended |
| 41 | [Declaring any task undid a `retire`](41-declaring-a-task-undid-a-retirement.md) | mended |
| 42 | [One device denied a new task its cluster](42-one-device-denied-a-task-its-cluster.md) | mended |
| 43 | [A step of over 15 s ends every leg](43-long-steps-end-every-leg.md) | mended |
| 44 | [A stranger or a revoked device can take all of a server's connections](44-connections-can-be-hoarded.md) | open in part |
| 45 | [A few devices close a split server, or keep their slots all night](45-a-few-devices-close-a-split-server.md) | mended; a limit for held-back gradients |
| 46 | [A machine that is cut off from the other servers holds its devices](46-a-cut-off-machine-holds-its-devices.md) | mended |
| 47 | [One hung compute thread gives its clusters a step every two minutes](47-one-hung-worker-stalls-the-cluster.md) | mended |
| 48 | [One device stalls every step, and is never called slow](48-one-device-stalls-every-step.md) | a limit |
| 49 | [A device that is alone for 15 s sets steps of minutes](49-a-device-alone-sets-an-endless-step.md) | mended |
| 50 | [A lost key stayed valid](50-a-lost-key-stayed-valid.md) | mended |
| 51 | [A slow lane's task dies in silence](51-a-slow-lane-dies-in-silence.md) | mended |
| 52 | [Accepted settings crashed the servers](52-accepted-settings-crashed-the-servers.md) | mended |
| 53 | [An owner published nothing while it stacked a backlog](53-a-backlog-held-up-versions.md) | mended |
| 54 | [Small devices got no slot all night](54-small-devices-got-no-slot-all-night.md) | mended |
| 55 | [Full disks stalled a device, and misled the operator](55-full-disks-stalled-and-misled.md) | mended |
| 56 | [Deep JSON crashed a device, and a pipe hung it](56-one-bad-entry-stopped-a-device.md) | mended |
| 57 | [Clocks going back opened a second round](57-clocks-going-back-opened-a-second-round.md) | mended |
| 58 | [A revoked device is still given a version's first layer](58-a-revoked-device-is-still-given-a-version.md) | mended |
| 59 | [Answers that were marked as bad were taught](59-bad-answers-were-taught.md) | mended |
| 60 | [A linked or copied file was trained twice](60-a-linked-file-was-trained-twice.md) | mended |
| 61 | [Secrets passed the replacement](61-secrets-passed-the-replacement.md) | mended |
| 62 | [The replacement garbled other words](62-the-replacement-garbled-words.md) | mended |
| 63 | [A rotated file lost its task](63-a-rotated-file-lost-its-task.md) | mended |
| 64 | [Saved examples were trained again](64-saved-examples-were-trained-again.md) | mended |
| 65 | [Accepted model folders were computed unlike transformers](65-models-computed-unlike-transformers.md) | mended |
| 66 | [Tokens differed from AutoTokenizer's](66-tokens-differed-from-transformers.md) | mended |
| 67 | [Earlier calls to tools were not scored](67-earlier-tool-calls-were-not-scored.md) | mended |
| 68 | [A Llama GGUF file was refused or misread](68-llama-gguf-refused-or-misread.md) | mended |
| 69 | [Adapters that changed their base model were imported as plain ones](69-base-changing-adapters-were-imported.md) | mended |
| 70 | [The audit failed a sound restore, and gave no verdict after a torn line](70-the-audit-failed-a-sound-restore.md) | mended |
| 71 | [Metrics called refused devices done](71-metrics-called-refused-devices-done.md) | mended |
| 72 | [Broken lines above trained ones were never counted](72-bad-lines-on-top-were-not-counted.md) | mended |
| 73 | [The byte cap forgot a killed leg](73-the-byte-cap-forgot-a-killed-leg.md) | mended |
| 74 | [A model that lacked a shard was accepted](74-an-incomplete-model-was-accepted.md) | mended |
| 75 | [Every device downloaded a second copy of the whole model](75-devices-downloaded-unused-tensors.md) | mended |
| 76 | [A cloud host's name failed `init`, and barred every retry](76-a-long-host-name-failed-init.md) | mended |
| 77 | [Under a dated chat template, an example entered a fingerprint on each night](77-an-example-entered-a-fingerprint-each-night.md) | mended |
| 78 | [A call to a tool in the older form was dropped](78-a-call-in-the-older-form-was-dropped.md) | mended |
| 79 | [A command could land twice](79-a-command-could-land-twice.md) | mended |
| 80 | [A dishonest coordinator can read a secret from the choice of a centre](80-a-coordinator-reads-the-choice-of-a-centre.md) | in the threat model |
| 81 | [A copy of a file was trained after a restore](81-a-copy-was-trained-after-a-restore.md) | mended |
| 82 | [A device tired of waiting for its task's cluster, and trained in another's](82-a-device-tired-of-waiting-for-its-cluster.md) | mended |
| 83 | [A few thieves speak for a large cluster](83-a-few-thieves-speak-for-a-large-cluster.md) | mended |
| 84 | [A full log could not be restored](84-a-full-log-could-not-be-restored.md) | mended |
| 85 | [A gradient of zeros made the audit report a breach](85-a-gradient-of-zeros-made-the-audit-cry-breach.md) | mended |
| 86 | [A link to a store node can end unseen](86-a-link-to-the-store-ends-unseen.md) | mended |
| 87 | [A model card named no round, or the wrong one](87-a-model-card-named-the-wrong-round.md) | mended |
| 88 | [A replaced store node ran beside its successor](88-a-replaced-store-node-ran-beside-its-successor.md) | mended |
| 89 | [A restore undid a retirement](89-a-restore-undid-a-retirement.md) | mended |
| 90 | [A restore undid a rollback](90-a-restore-undid-a-rollback.md) | mended |
| 91 | [A retired task was declared onto another task's cluster](91-a-retired-task-was-declared-onto-another.md) | mended |
| 92 | [A spoilt night took one device to another task's adapter](92-a-spoilt-night-took-a-device-to-another-task.md) | mended |
| 93 | [A new cluster's stand-in is worse than the base model](93-a-stand-in-was-worse-than-the-base-model.md) | mended |
| 94 | [A model's template for tools was ignored](94-a-template-for-tools-was-ignored.md) | mended |
| 95 | [A token without an embedding reached training](95-a-token-without-an-embedding.md) | mended |
| 96 | [An adapter in the model's folder was ignored](96-an-adapter-in-the-models-folder-was-ignored.md) | mended |
| 97 | [An import retired another task's cluster](97-an-import-retired-another-tasks-cluster.md) | mended |
| 98 | [An interrupted rekey left the stolen keys in use](98-an-interrupted-rekey-left-the-stolen-keys-in-use.md) | mended |
| 99 | [An unfinished upload failed every scrub until the next night](99-an-unfinished-upload-failed-the-scrub.md) | mended |
| 100 | [`evaluate` advised a rollback that is refused](100-evaluate-advised-a-refused-rollback.md) | mended |
| 101 | [Evaluation sets were never deleted](101-evaluation-sets-were-never-deleted.md) | mended |
| 102 | [A few examples trained in another task's cluster](102-examples-trained-in-another-tasks-cluster.md) | mended |
| 103 | [A GPU server's slots could outgrow the host's memory](103-gpu-slots-outgrow-the-host.md) | mended |
| 104 | [Held-back lines were trained after a lost disk](104-held-back-lines-were-trained-after-a-lost-disk.md) | mended |
| 105 | [Lines that were held back before a restore or a rebase could stay out of training](105-lines-held-back-before-a-rebase-stayed-out.md) | mended |
| 106 | [Status hid why a night stood still, and believed any device's count](106-status-hid-why-a-night-stood-still.md) | mended |
| 107 | [Tasks that look alike were wrongly joined](107-tasks-were-wrongly-joined.md) | a limit |
| 108 | [The same wrong labels on two nights pass as a change](108-the-same-wrong-labels-on-two-nights.md) | mended |
| 109 | [The start gate waits when it cannot tell](109-the-start-gate-waits-when-it-cannot-tell.md) | a limit |
| 110 | [Undoing a rebase left examples untrained, and called them saved](110-undoing-a-rebase-skipped-examples.md) | mended |
| 111 | [An outage of the whole store moves clusters](111-an-outage-of-the-store-moves-clusters.md) | mended |
| 112 | [A barge raises a split server's memory by over a quarter](112-a-barge-raises-a-split-servers-memory.md) | bounded; a limit |
| 113 | [A centre that blended two tasks founded a cluster](113-a-blended-centre-founded-a-cluster.md) | mended |
| 114 | [One damaged note kept the store down](114-a-damaged-note-kept-the-store-down.md) | mended |
| 115 | [A device took part of a reply for the whole](115-a-device-took-part-of-a-reply-for-the-whole.md) | mended |
| 116 | [A fetch by root left files that the device could not replace](116-a-fetch-by-root-locked-the-device-out.md) | mended |
| 117 | [After a loss, or on a clone, the last few lines of a span were trained again](117-a-few-lines-of-a-span-were-trained-again.md) | mended for the queue |
| 118 | [A few odd lines stopped a device's training for good](118-a-few-odd-lines-stopped-a-device.md) | mended |
| 119 | [A fleet of tiny devices never found its tasks](119-a-fleet-of-tiny-devices-found-no-tasks.md) | a limit |
| 120 | [A GPU's budget was too small, and nothing caught running out of memory](120-a-gpu-could-run-out-of-memory.md) | mended |
| 121 | [A small fleet that grew by depots with favourite labels was cut in two](121-a-growing-fleet-with-favourite-labels-was-cut-in-two.md) | mended |
| 122 | [A half-cut worker kept its whole branch out of every step](122-a-half-cut-worker-kept-its-branch-out.md) | mended |
| 123 | [A hold sets honest devices' examples aside for good](123-a-hold-sets-honest-examples-aside.md) | mended |
| 124 | [A late retry of a saved update was refused](124-a-late-retry-of-a-saved-update-was-refused.md) | mended |
| 125 | [A model with a matrix of a type that is not computed was accepted](125-a-matrix-of-another-type-was-accepted.md) | mended |
| 126 | [A missing label was taught as the word NaN](126-a-missing-label-was-taught-as-nan.md) | mended |
| 127 | [A new task came a night late](127-a-new-task-came-a-night-late.md) | mended |
| 128 | [A power cut blinded the audit](128-a-power-cut-blinded-the-audit.md) | mended |
| 129 | [A rebase called the updates that it dropped merged](129-a-rebase-called-dropped-updates-merged.md) | mended |
| 130 | [A resent command could act twice](130-a-resent-command-acted-twice.md) | mended |
| 131 | [Retiring a task's only cluster puts its devices in another task's](131-a-retired-task-trains-in-another.md) | mended |
| 132 | [A retirement gave devices their former task's adapter](132-a-retirement-gave-a-former-tasks-adapter.md) | mended |
| 133 | [A rollback named only a cluster's children](133-a-rollback-named-only-a-clusters-children.md) | mended |
| 134 | [A spent device's second task waited behind its first](134-a-spent-devices-second-task-waits.md) | mended |
| 135 | [A job that spins, or a hang in C, escaped the watchdogs](135-a-spin-or-a-hang-in-c-escaped-the-watchdogs.md) | mended |
| 136 | [A store node logged a traceback](136-a-store-node-logged-a-traceback.md) | mended |
| 137 | [A verdict waited for a wiped device](137-a-verdict-waited-for-a-wiped-device.md) | mended |
| 138 | [An idle owner kept its last snapshot](138-an-idle-owner-kept-its-last-snapshot.md) | mended |
| 139 | [Under other templates, calls were still not scored, and reasoning was dropped](139-calls-and-reasoning-were-still-misread.md) | mended |
| 140 | [Clones that ran at once undid each other's legs until they were refused](140-clones-undid-each-others-legs.md) | mended |
| 141 | [A first night's early callers trained in another task's cluster](141-early-callers-trained-in-another-tasks-cluster.md) | mended |
| 142 | [A fetch could fail beside another, or after a kill or a power cut](142-fetches-broke-one-another.md) | mended |
| 143 | [Examples that `forget` erased could be written back](143-forgotten-examples-could-come-back.md) | mended |
| 144 | [After a lost disk, held-back lines counted as saved, and hid missing ones](144-held-back-lines-hid-missing-ones.md) | mended |
| 145 | [A thief that makes up labels spoils a night's tail](145-made-up-labels-spoil-a-tail.md) | mended |
| 146 | [Among hundreds of old files, new ones were unsure after a lost disk](146-new-files-are-unsure-among-hundreds-of-old-ones.md) | mended |
| 147 | [Passes beyond a receipt counted twice](147-passes-beyond-a-receipt-counted-twice.md) | mended |
| 148 | [`plan` did not know what a version takes in the store](148-plan-did-not-know-what-a-version-takes.md) | mended |
| 149 | [What a device repeated passed its byte cap](149-repeats-passed-the-byte-cap.md) | mended |
| 150 | [Secrets that a rule found were trained, after the fixes of bugs 61 and 62](150-secrets-inside-words-were-trained.md) | mended, with a limit |
| 151 | [A small loss was released however surely it was measured](151-small-sure-losses-were-released.md) | mended |
| 152 | [`status` said only "Down" of a store node with a full disk](152-status-called-a-full-disk-down.md) | mended |
| 153 | [Early in a round, the forecast foretold a shortfall that did not come](153-the-forecast-was-gloomy-early-in-a-round.md) | mended |
| 154 | [If the fleet's downloads took over a day, the same devices never got a release](154-the-same-devices-never-got-their-turn.md) | mended |
| 155 | [Run as one script, the tutorial left its devices waiting for ever](155-the-tutorial-left-its-devices-waiting.md) | mended |
| 156 | [Twins were joined by the labels that they share](156-twins-were-joined-by-their-labels.md) | mended |
| 157 | [Files that could not be read on the night after a lost disk were trained again](157-unread-files-were-trained-again-after-a-lost-disk.md) | mended for the queue |
| 158 | [A card's number straight after a letter was trained](158-a-card-after-a-letter-was-trained.md) | mended |
| 159 | [A day's part of a list is called saved if its file replaces the day before's](159-a-days-part-of-a-list-is-called-saved.md) | mended |
| 160 | [A device emptied an application's file called `strays`](160-a-device-emptied-a-file-called-strays.md) | mended |
| 161 | [A rollback or a restore took away the release that a device had kept](161-a-device-lost-the-release-that-it-had-kept.md) | mended |
| 162 | [A device that had lost the adapter that it kept was offered nothing, for ever](162-a-device-that-lost-what-it-kept-was-offered-nothing.md) | mended |
| 163 | [A device was given the release that it had measured to be far worse](163-a-device-was-given-the-release-that-failed-it.md) | mended |
| 164 | [A device with lines that waited for a cluster was not asked to measure](164-a-device-with-waiting-lines-was-not-asked-to-measure.md) | mended |
| 165 | [A state folder from before a restore or a rebase trained saved examples again](165-a-disk-from-before-a-restore-trained-examples-again.md) | mended |
| 166 | [A flipped bit in one Raft log lost acknowledged entries](166-a-flipped-bit-in-a-raft-log-lost-entries.md) | mended |
| 167 | [A held night took a whole fleet back to the task that it had left](167-a-held-night-took-a-fleet-back-to-its-former-task.md) | mended |
| 168 | [A `fetch` by root that was killed left files that the device could not write](168-a-killed-fetch-left-roots-files.md) | mended |
| 169 | [A long pause ended a store node, and could keep the store down](169-a-long-pause-ended-a-store-node.md) | mended |
| 170 | [A device of two tasks could not fetch a release that it had missed](170-a-missed-release-stayed-out-of-reach.md) | mended |
| 171 | [A near copy of a file, beside its original, was trained again](171-a-near-copy-was-trained-again.md) | mended |
| 172 | [After a lost disk, a new file with an old one's first line was unsure](172-a-new-file-with-an-old-first-line-is-unsure.md) | mended |
| 173 | [A new task whose lines came first was joined to the old task for good](173-a-new-task-in-front-was-joined-to-the-old.md) | mended |
| 174 | [A new task's first night was judged on the old task's examples, and thrown away](174-a-new-task-was-judged-on-the-old-tasks-examples.md) | mended |
| 175 | [A turn with `"tool_calls": null` was skipped under Llama 3.1's template](175-a-null-field-skipped-a-conversation.md) | mended |
| 176 | [A pair of devices had no tail](176-a-pair-of-devices-had-no-tail.md) | open in part |
| 177 | [Part of a saved file, mixed with new lines beside it, is trained again](177-a-part-of-a-file-among-new-lines-is-trained-again.md) | mended for the queue and `--files unique` |
| 178 | [A pause that began just before a check-in was never reported](178-a-pause-went-unreported.md) | mended |
| 179 | [A power cut just after a deletion leaves a sound store unable to start](179-a-power-cut-after-a-deletion-stops-the-store.md) | mended |
| 180 | [A restore repeated a rollback that had been taken back](180-a-restore-repeated-a-rollback-that-was-taken-back.md) | mended |
| 181 | [After a retirement with no heir, every sound night was held](181-a-retired-clusters-successor-was-held-for-good.md) | mended |
| 182 | [A retirement moved a fleet to a far worse adapter with no comparison](182-a-retirement-moved-a-fleet-with-no-comparison.md) | mended |
| 183 | [A rollback was confirmed, and devices kept the withdrawn adapter](183-a-rollback-did-not-reach-devices.md) | mended |
| 184 | [A reply that was lost after a long wait was not asked for again](184-a-slow-reply-that-was-lost-was-not-asked-for-again.md) | mended |
| 185 | [A small latecomer's labels are acknowledged and not taught](185-a-small-latecomer-teaches-nothing.md) | mended |
| 186 | [A part-trained file that was sorted became a copy of its own copy](186-a-sorted-original-became-its-copys-copy.md) | mended |
| 187 | [A cluster that spoilt work founded is released on its first night](187-a-spoilt-first-night-is-released.md) | a limit |
| 188 | [One spoilt night took a device back to the task that it had left](188-a-spoilt-night-took-a-device-back-to-its-former-task.md) | mended |
| 189 | [A task whose runs were never among the three longest was never released](189-a-task-with-short-runs-was-never-measured.md) | mended |
| 190 | [A device of two tasks that lost its state folder fetched only one task's release](190-a-wiped-device-fetched-only-one-tasks-release.md) | mended |
| 191 | [An archive that ended before a verdict made the audit cry breach](191-an-early-archive-made-the-audit-cry-breach.md) | mended |
| 192 | [An honest tail was cut off for nothing](192-an-honest-tail-was-cut-off-for-nothing.md) | mended |
| 193 | [An inventory of an older format ended the device with a traceback](193-an-older-inventory-ended-the-device.md) | mended |
| 194 | [A rollback, a `release` or a restore was confirmed, and devices had the wrong adapter or none](194-an-operators-choice-missed-some-devices.md) | mended |
| 195 | [A change of the others' answers took a withheld device's adapter away](195-an-unmeasured-change-reached-a-withheld-device.md) | mended |
| 196 | [A tail that nobody measured was forgotten, and the next round released it](196-an-unmeasured-tail-was-forgotten.md) | mended |
| 197 | [The planner, the checker, the report and the audit each fell behind a change](197-four-checks-fell-behind-the-system.md) | mended |
| 198 | [After a restart, held-back examples went to another task's cluster](198-held-back-examples-went-to-another-task.md) | mended |
| 199 | [Honest repeats were called saved on a device that also had free text](199-honest-repeats-beside-notes-were-called-saved.md) | mended |
| 200 | [Honest repeats were taken for a near copy, and a true one was missed](200-honest-repeats-were-taken-for-a-copy.md) | mended |
| 201 | [Saved lines that were skipped on the night of a loss were trained again](201-lines-skipped-on-the-night-of-a-loss-were-trained-again.md) | mended |
| 202 | [One damaged file on one disk erased confirmed blobs from the two sound disks](202-one-damaged-file-erased-the-sound-copies.md) | mended |
| 203 | [One device of two, stepping alone, undid what both had taught](203-one-of-two-devices-undid-the-lesson.md) | mended |
| 204 | [One repeated line hid all of a bookmark's samples](204-one-repeated-line-hid-every-sample.md) | mended |
| 205 | [Lines that had been put off moved a device's `adapter`](205-put-off-lines-moved-a-refused-device.md) | mended |
| 206 | [A fleet of small devices took up a new task, and its first night was thrown away](206-small-devices-held-a-new-task.md) | mended |
| 207 | [A thief's small passes zigzag past the cautious reach](207-small-passes-zigzag-past-the-reach.md) | mended |
| 208 | [`status` named a revoked device night after night](208-status-named-a-revoked-guest.md) | mended |
| 209 | [The rule for copies ignored order, and took a list's days for copies](209-the-rule-for-copies-ignored-order.md) | mended |
| 210 | [`status` called a first night's tail that of round 0](210-a-first-nights-tail-was-called-round-0s.md) | mended |
| 211 | [A centre between tasks kept a cluster, and each task then founded another](211-a-centre-between-tasks-kept-a-cluster.md) | mended |
| 212 | [A clone and its original put the same examples in two fingerprints](212-a-clone-fingerprints-its-originals-examples.md) | open in part |
| 213 | [An aggregator that reached one store node took every cluster, again and again](213-a-cut-off-aggregator-took-every-cluster.md) | mended |
| 214 | [A device kept its task's old name](214-a-device-kept-a-tasks-old-name.md) | mended |
| 215 | [A device that joined again was refused a release](215-a-device-that-joined-again-was-refused-a-release.md) | mended |
| 216 | [The next download forgot where the base model is](216-a-download-forgot-the-base-model.md) | mended |
| 217 | [A small saved file with a few repeats is trained again when it is reordered and added to](217-a-few-repeats-explain-a-whole-file.md) | mended for the queue and `--files unique` |
| 218 | [A full disk kept a rollback from a device that needed no room for it](218-a-full-disk-kept-a-rollback-from-a-device.md) | mended |
| 219 | [An adapter that a device kept, because a release failed it, was deleted after a week](219-a-kept-adapter-was-deleted-after-a-week.md) | mended |
| 220 | [A lone founder confirmed its own change of answers](220-a-lone-founder-confirmed-its-own-change.md) | mended |
| 221 | [A night that was cut off judged the next](221-a-night-that-was-cut-off-judged-the-next.md) | mended |
| 222 | [Two depots of a new task founded no cluster, or one each](222-a-pair-of-depots-founded-no-cluster.md) | mended |
| 223 | [A release by hand discarded the night in which its cluster was retired](223-a-release-discarded-a-retired-clusters-last-night.md) | mended |
| 224 | [A restore left a withheld device with no adapter, night after night](224-a-restore-left-a-withheld-device-with-nothing.md) | mended |
| 225 | [A retirement gave devices that had not measured a far worse adapter](225-a-retirement-moved-devices-that-had-not-measured.md) | mended |
| 226 | [A rollback withheld a device again, and forgot that it was better off](226-a-rollback-forgot-who-was-better-off.md) | mended |
| 227 | [A rollback missed a withheld device that had been off for seven rounds](227-a-rollback-missed-a-device-that-was-long-off.md) | mended |
| 228 | [A device whose files were rotated as it read them sat out the night](228-a-rotation-during-a-reading-cost-the-night.md) | mended |
| 229 | [One device's second night spoilt an unmeasured first, and was released](229-a-second-night-spoilt-an-unmeasured-first.md) | mended |
| 230 | [A small fleet's lone task was never trained, and a pair beside it could be left out too](230-a-small-fleets-lone-task-was-never-trained.md) | mended |
| 231 | [After an unmeasured first night, the fleet's whole second night was taken for a tail](231-a-tail-took-in-the-fleets-whole-night.md) | mended |
| 232 | [A task whose files all had under five lines was never released](232-a-task-of-very-short-files-was-never-released.md) | mended |
| 233 | [A version that a device was asked to measure could be swept](233-a-version-that-a-guest-measures-could-be-swept.md) | mended |
| 234 | [A vouched pair never elected, and nothing said why](234-a-vouched-pair-never-elected.md) | mended |
| 235 | [A device of two tasks that lost its disk was handed a lower number than it had had](235-a-wiped-device-was-handed-a-lower-number.md) | mended |
| 236 | [An idle slow lane kept its replica](236-an-idle-slow-lane-kept-its-replica.md) | mended |
| 237 | [A task with no examples for a week was deleted from its devices, and could not be fetched again](237-an-idle-tasks-adapter-was-deleted.md) | mended |
| 238 | [A restore undid a retirement that was interrupted](238-an-interrupted-retirement-was-undone-by-a-restore.md) | mended |
| 239 | [Saved lines with ids of their own turned unsure every night](239-lines-with-ids-turned-unsure.md) | mended |
| 240 | [A retired cluster's successor was held for two sound nights, once newcomers outnumbered its old devices](240-newcomers-had-a-successors-nights-held.md) | mended |
| 241 | [After a first release, one device undid a night that nobody had measured](241-one-device-undid-an-unmeasured-night.md) | mended |
| 242 | [Under a cap with room for one download a night, the same task always had it](242-one-task-took-every-nights-allowance.md) | mended |
| 243 | [The adapter that does nothing was not synced](243-the-adapter-that-does-nothing-was-not-synced.md) | mended |
| 244 | [The gate copied a peer's files with a hole that a power cut had left](244-the-gate-copied-a-hole.md) | mended |
| 245 | [The smaller of a pair was given an adapter that failed it, with no notice](245-the-smaller-of-a-pair-was-failed-in-silence.md) | mended |
| 246 | [Two examples moved a device from a retired cluster's adapter to a worse one](246-two-examples-moved-a-device-from-a-better-adapter.md) | mended |
| 247 | [Two nodes that were only fetching passed for shortened, and every blob was declared deleted](247-two-fetching-disks-passed-for-shortened.md) | mended |
| 248 | [A speaker's number passed the rules for secrets, and a second finder of the same name erased nothing](248-two-ways-past-the-rules-for-secrets.md) | mended |
| 249 | [A rollback was confirmed, and the withdrawn weights came back as a new task's stand-in](249-withdrawn-weights-came-back-as-a-stand-in.md) | mended |
| 250 | [Zeros that a power cut left were taken for damage on all three disks](250-zeros-after-a-power-cut-were-taken-for-damage.md) | mended |
| 251 | [A device hung on SIGTERM](251-a-device-hung-on-sigterm.md) | mended |
| 252 | [A deleted copy left its original unsure](252-a-deleted-copy-left-its-original-unsure.md) | mended |
| 253 | [A reload, or one signal that came twice, cut a drain short](253-a-drain-was-cut-short.md) | mended |
| 254 | [A number that `rollback` had just printed was "not kept"](254-a-printed-number-was-not-kept.md) | mended |
| 255 | [A replay's server lost its port, and the gate waited five minutes for it](255-a-replay-lost-its-port.md) | mended |
| 256 | [A rollback's download waited behind another task's release that had no room](256-a-rollbacks-download-waited-behind-another-release.md) | mended |
| 257 | [A server that missed a rebase went on with the old model](257-a-server-missed-a-rebase.md) | mended |
| 258 | [A tail was put down to the night before it](258-a-tail-was-put-down-to-the-night-before.md) | mended |
| 259 | [A power cut in mid-fetch can get a sound disk called damaged](259-a-torn-fetch-is-taken-for-damage.md) | mended |
| 260 | [A vouched pair needs a third node if one of them has no log yet](260-a-vouched-pair-needs-a-third-node.md) | mended |
| 261 | [After a retirement, a wiped device lacked its other task's adapter](261-a-wiped-device-lacked-a-tasks-adapter-after-a-retirement.md) | mended |
| 262 | [Many short examples took a device past its memory](262-many-short-examples-passed-the-memory-limit.md) | mended |
| 263 | [New lines that came in bursts, or sorted, were called saved and never trained](263-repeats-in-bursts-were-called-saved.md) | mended |
| 264 | [Two calls at once on one trainer called unsaved examples saved](264-two-calls-shared-one-trainer.md) | mended |
| 265 | [Two restores made a sound disk count as lost](265-two-restores-lost-a-devices-account.md) | mended |
| 266 | [A damaged adapter was called the release](266-a-damaged-adapter-was-called-the-release.md) | mended |
| 267 | [A folder of data was taken for a state folder](267-a-data-folder-was-taken-for-a-state-folder.md) | mended |
| 268 | [A device of a depot with a long name could not be enrolled again](268-a-long-depot-name.md) | mended |
| 269 | [A rewritten file with equal lines in a row was trained again whole, every night](269-a-rewritten-file-of-bursts-was-trained-again.md) | mended |
| 270 | [A rollback that took an earlier one back did not say what it set aside](270-a-rollback-did-not-say-what-it-set-aside.md) | mended |
| 271 | [A rollback to an imported adapter left the dropped night `unmeasured`](271-a-rollback-to-an-import-left-a-night-unmeasured.md) | mended |
| 272 | [A second `retire` left no note, and a restore brought the cluster back](272-a-second-retire-left-no-note.md) | mended |
| 273 | [A restore brought a lost key back, if the spare token was made before the device joined](273-a-spare-token-and-a-restore.md) | mended |
| 274 | [A split server that kept the old token limit refused every measurement](274-a-split-server-kept-the-old-token-limit.md) | mended |
| 275 | [A `--task` without files took those of the next](275-a-task-without-files-took-them-all.md) | mended |
| 276 | [A file's lines were trained again from its second copy](276-a-third-copy-of-a-file-was-trained.md) | mended |
| 277 | [A verdict with no witnesses crashed every coordinator, for good](277-a-verdict-with-no-witnesses-crashed-every-coordinator.md) | mended |
| 278 | [An argument that was not UTF-8, or a vast depot, gave a traceback](278-arguments-that-gave-tracebacks.md) | mended |
| 279 | [Calling `train` again passed the byte cap](279-calling-train-again-passed-the-cap.md) | mended |
| 280 | [Lines whose `"id"` was an item's number were left out](280-item-numbers-were-taken-for-ids.md) | mended |
| 281 | [`lend` left the pool's keys behind](281-lend-left-the-pools-keys.md) | mended |
| 282 | [Many deletions slowed a start of all three store nodes](282-many-deletions-slowed-a-start.md) | mended |
| 283 | [`rekey` left the stolen keys of a server that was not in the file](283-rekey-left-stolen-keys.md) | mended |
| 284 | [Examples that fit no cluster, and filled a device's memory, hid its other work](284-strays-that-filled-the-memory-hid-other-work.md) | mended |
| 285 | [The wait to be counted spent a device's byte cap](285-the-wait-to-be-counted-spent-a-byte-cap.md) | mended |
| 286 | [A retired cluster's heir with no witnesses had every night held](286-an-heir-with-no-witnesses-had-every-night-held.md) | mended |
| 287 | [A retired cluster's successor was held, and another task's adapter stood in](287-a-successor-was-held-and-another-tasks-adapter-stood-in.md) | mended |
| 300 | [`retrain` trained the wrong examples, or none](300-retraining-went-by-rounds.md) | mended |
| 301 | [The inbox took a file that was being written](301-the-inbox-took-a-file-that-was-being-written.md) | mended |
| 320 | [The allowance counted other clusters' callers](320-the-allowance-counted-other-clusters-callers.md) | mended |
| 321 | [Late thieves outweighed the rehearsal](321-late-thieves-outweighed-the-rehearsal.md) | mended |
| 322 | [Rehearsal kept out the work that it was for](322-rehearsal-kept-out-the-work-it-was-for.md) | mended |
| 323 | [Tasks in different orders deadlocked](323-tasks-in-different-orders-deadlocked.md) | mended |
| 340 | [A night that ruined one depot's work was taken for noise](340-a-depots-ruin-was-taken-for-noise.md) | mended above a fifth of the voters |
| 341 | [Following the advice of `status` released a held night](341-advice-released-a-held-night.md) | mended |
| 342 | [A fleet with under five examples a device never had a night measured](342-tiny-devices-never-measured.md) | mended |
| 360 | [A few examples chose their cluster without noise](360-a-few-examples-chose-without-noise.md) | mended |
| 361 | [A task with under 100 examples trained in another's cluster](361-a-small-task-trained-in-another.md) | mended |
| 362 | [Strays waited all night for a census that nobody ended](362-a-census-was-never-ended.md) | mended |
| 363 | [A task that was retired into another kept its old adapter](363-a-retired-name-kept-its-old-adapter.md) | mended |
| 364 | [A prompt close left a device in its earlier task](364-the-close-left-a-device-in-its-earlier-task.md) | mended |
| 365 | [A task that turned up during a census was joined to the one being founded](365-a-late-stray-joined-two-tasks.md) | mended |
| 380 | [A node with an empty disk said that it had caught up before it knew of a restore](380-a-rejoined-disk-lacked-a-restores-note.md) | mended |
| 381 | [One damaged entry stopped the store, after a crash as a generation began](381-one-damaged-entry-stopped-the-store.md) | mended |
| 382 | [A crash in a store's first moments needed an operator](382-a-crash-in-the-first-boot-needed-an-operator.md) | mended |
| 383 | [Running nodes whose files were deleted in turn lost the whole ledger](383-emptied-running-nodes-lost-the-ledger.md) | mended |
| 384 | [An upgrade to a mistyped bucket was stuck](384-an-upgrade-to-a-mistyped-bucket-was-stuck.md) | mended |
| 385 | [A bad sector, a stray file or a moment without file handles was misread among the blobs](385-errors-of-the-blobs-folder-were-misread.md) | mended |
| 386 | [A restore's mark came back, and stopped the store for good](386-a-restores-mark-came-back.md) | mended |
| 387 | [A copy of a deployment deleted the original's blobs from their bucket](387-a-copy-of-a-deployment-swept-the-originals-bucket.md) | mended |
| 388 | [A lost blob stalled a night in silence, and only a restore got past it](388-a-lost-blob-stalled-a-night-in-silence.md) | mended |
| 389 | [Two upgrading machines deleted each other's probe](389-two-upgrading-machines-deleted-each-others-probe.md) | mended |
| 400 | [A replaced key reached its successor's leg](400-a-replaced-key-reached-its-successors-leg.md) | mended |
| 401 | [A replay held nothing back](401-a-replay-held-nothing-back.md) | mended |
| 402 | [A restore has stored passes taught again](402-a-restore-has-stored-passes-taught-again.md) | mended |
| 403 | [An old disk revives a stolen key](403-an-old-disk-revives-a-stolen-key.md) | mended |
| 404 | [A twin closes the round on the other](404-a-twin-closes-the-round-on-the-other.md) | mended |
| 405 | [A replay saved an untaught example](405-a-replay-saved-an-untaught-example.md) | mended |
| 410 | [A late thief drew out the rehearsal until it overfitted](410-a-late-thief-drew-out-the-rehearsal.md) | mended |
| 411 | [A night with an emulated thief failed its audit](411-a-thiefs-night-failed-its-audit.md) | mended |
| 412 | [Latecomers use up the reserve, though other devices could rehearse](412-latecomers-use-up-the-reserve.md) | mended, with a limit |
| 420 | [A device's second labelling task trained in its first one's cluster](420-two-labelling-tasks-shared-a-cluster.md) | mended by default |
| 421 | [Another task in the middle of a queue trained with its neighbours](421-a-task-in-mid-queue-was-missed.md) | mended |
| 422 | [A task with dozens of labels joined one with short free answers](422-labels-joined-short-free-answers.md) | mended |
| 430 | [A rekey called an honest update forged](430-a-rekey-called-an-honest-update-forged.md) | mended |
| 440 | [llama.cpp cut a conversation into other tokens than were trained](440-llama-cpp-cut-conversations-otherwise.md) | mended |
| 441 | [`plan` said that three scanners could afford privacy](441-plan-added-devices-that-nobody-had.md) | mended |
| 442 | [A release hook was never run, or held up a stop](442-a-release-hook-never-ran-or-held-up-a-stop.md) | mended |
| 450 | [An example under `privacy.epsilon` was trained twice](450-a-protected-example-was-trained-twice.md) | mended |
| 451 | [Nights without noise that nobody chose](451-nights-without-noise-that-nobody-chose.md) | mended |
| 460 | [The emulator closed a night on a device that was still training](460-the-emulator-closed-a-night-on-a-working-device.md) | mended |
| 461 | [A worker that was starting held up every cluster with a leg there](461-a-starting-worker-held-up-its-clusters.md) | mended |
| 470 | [A split server took itself for its paused worker](470-a-split-server-took-itself-for-its-worker.md) | mended |
| 471 | [A leg that is cut off before an upgrade is taught again](471-a-leg-cut-off-before-an-upgrade-is-taught-again.md) | mended |
| 472 | [A device was sent to an unreachable machine's split servers in turn](472-a-device-tried-a-hidden-machines-servers-in-turn.md) | mended |
| 473 | [Each new replica put off the merge of acknowledged updates](473-each-new-replica-put-off-the-merge.md) | mended |
| 474 | [A device at its byte cap forgot the next opening after a failed call](474-a-capped-device-forgot-the-opening.md) | mended |
| 475 | [Examples that recur are taken for another task](475-recurring-examples-are-taken-for-another-task.md) | mended for copies; a limit for near-copies |
| 480 | [A full GPU ended the whole worker](480-a-full-gpu-ended-the-worker.md) | mended |
| 481 | [A GPU's engine had 15 s to begin, and calls waited for it](481-a-gpu-that-was-beginning.md) | mended |
| 520 | [A late job could write into another step's sum](520-a-late-job-could-write-into-another-steps-sum.md) | mended |
| 530 | [All sentences looked alike on SmolLM2](530-all-sentences-looked-alike.md) | mended, but for upgraded deployments |
| 560 | [Aggregators jam when legs end faster than they are taken in](560-aggregators-jam.md) | mended |
| 561 | [Devices that waited for a slot were refused as latecomers](561-waiting-devices-were-taken-for-latecomers.md) | mended |
| 580 | [A restore made a device erase the examples that it needed again](580-a-restore-made-a-device-erase-its-examples.md) | mended |
| 581 | [`up` ends if the blobs' disk is missing as it starts](581-up-ends-if-the-blobs-disk-is-missing.md) | mended |
| 582 | [A device waited five minutes for company that could not come](582-a-device-waits-for-company-that-cannot-come.md) | mended |
| 583 | [One lost call held a round open](583-one-lost-call-held-a-round-open.md) | mended if any coordinator answers |
| 584 | [The census was repeated while twins were strays](584-stray-twins-repeat-the-census.md) | mended |
| 610 | [A trial misses a device's other task](610-a-trial-misses-a-devices-other-task.md) | mended |
| 700 | [After a worker dies, acknowledged passes are named in a version and are in no step](700-named-passes-are-in-no-step.md) | mended |
| 701 | [The death of a split server that passes orders on puts others' passes in a step twice](701-a-relays-death-doubles-passes.md) | mended |
| 702 | [The death of a split server that passes orders on hangs its cluster](702-a-relays-death-hangs-the-cluster.md) | mended |
| 703 | [One broken link between two workers stops the night](703-a-broken-link-between-workers-stops-the-night.md) | mended |
| 704 | [A replaced machine that wakes gets work, and owns a cluster beside its successor](704-a-replaced-machine-gets-work.md) | mended |
| 705 | [A replay is booked in the wrong night, so `retrain` teaches it twice](705-a-replay-is-booked-in-the-wrong-night.md) | mended |
| 706 | [A device that dies in mid-leg and is off for 15 rounds teaches those passes twice](706-passes-are-taught-twice-after-two-weeks-away.md) | mended |
| 710 | [`upgrade` swapped in an empty ledger](710-upgrade-swapped-in-an-empty-ledger.md) | mended |
| 711 | [`upgrade` dropped the version with a latecomer's work](711-upgrade-dropped-the-version-with-the-tail.md) | mended |
| 712 | [A revoked key joined under another name](712-a-revoked-key-joined-under-another-name.md) | mended |
| 713 | [After a rekey or a restore, a depot's device took a second name](713-a-device-took-a-second-name.md) | mended |
| 714 | [A failed join let a wiped device take a second name](714-a-failed-join-let-a-wiped-device-take-a-second-name.md) | mended |
| 715 | [An expired token worked after an outage](715-an-expired-token-worked-after-an-outage.md) | mended |
| 716 | [Nothing ran on conda's Python](716-nothing-ran-on-condas-python.md) | mended |
| 717 | [The image had no root certificates](717-the-image-had-no-root-certificates.md) | mended |
| 718 | [With one split server, `restart` cut every leg](718-restart-with-one-split-server.md) | mended |
| 719 | [A host given as an IPv6 address never came up, and `[::1]` listened on every address](719-an-ipv6-host-never-came-up.md) | mended |
| 720 | [After a restore, earlier nights' reports were overwritten](720-a-restore-overwrote-reports.md) | mended |
| 721 | [A clone ignored a token for its own name](721-a-clone-ignored-a-token-for-its-own-name.md) | mended |
| 722 | [`on_night` failed before it started, on about one night in ten](722-on-night-failed-before-it-started.md) | mended |
| 730 | [`trim` dropped the log behind snapshots that the store had refused](730-trim-passed-a-refused-snapshot.md) | mended |
| 731 | [With `init`'s settings, one flipped bit lost a release](731-one-flipped-bit-lost-a-release.md) | mended |
| 732 | [A full store filled any room that it was given with copies of one version](732-a-full-store-filled-any-room-with-copies.md) | mended |
| 733 | [An unreadable `lost+found` hid every blob](733-an-unreadable-folder-hid-every-blob.md) | mended |
| 734 | [One read-only disk and a kill ended every server of the machine](734-a-read-only-disk-ended-every-server.md) | mended |
| 735 | [Two `archive` commands spoiled a finished file, and a power cut undid one](735-two-archives-spoiled-a-finished-file.md) | mended |
| 736 | [Nobody swept while the first aggregator was cut off](736-nobody-swept-while-the-first-aggregator-was-cut-off.md) | mended |
| 737 | [`backup` hung in both cures for a log that had gone back](737-backup-hung-behind-a-snapshot.md) | mended |
| 738 | [A restart spent half of a `vouch`, and commands then hung](738-a-restart-spent-half-of-a-vouch.md) | mended |
| 739 | [After `trim`, `scrub` was clean with a node down, and `audit` failed](739-scrub-was-clean-with-a-node-down.md) | mended |
| 740 | [`trim` failed on a full store, and advised `trim`](740-trim-failed-on-a-full-store.md) | mended |
| 750 | [A restart or a late approval left devices on their former task's adapter](750-link-stays-on-the-former-task.md) | mended |
| 751 | [An outage made a device erase its evidence against a release, and take it](751-an-outage-erases-evidence.md) | mended |
| 752 | [After `forget`, a device took the release that it had turned down](752-forget-lets-in-a-refused-release.md) | mended |
| 753 | [Nights that awaited approval pushed out the examples of the released one](753-unapproved-nights-push-out-examples.md) | mended |
| 754 | [An order about one version imposed a later release](754-an-order-imposes-a-later-release.md) | mended |
| 755 | [A rollback missed devices in four ways](755-a-rollback-misses-devices.md) | mended |
| 756 | [`--on-release` was not told of a rollback if its last run had failed](756-on-release-misses-a-rollback.md) | mended |
| 757 | [Wrong labels were released after `scrub --give-up`](757-wrong-labels-were-released-after-a-give-up.md) | mended |
| 758 | [A held night's labels were released in a task that was founded during it](758-a-held-night-was-released-in-a-new-task.md) | mended |
| 759 | [After `rebase --end-privacy` nothing was measured](759-ending-privacy-left-the-verdict-off.md) | mended |
| 760 | [Under ε, a night was released that nothing had measured](760-an-unmeasured-night-was-released-under-epsilon.md) | mended |
| 761 | [A lapsed `retrain` order came back at a later rollback](761-a-lapsed-retrain-order-comes-back.md) | mended |
| 762 | [After going back from a rebase, no night was judged](762-going-back-from-a-rebase-ends-verdicts.md) | mended |
| 763 | [A trial reached none of a task's devices if they had a second](763-a-trial-misses-a-second-task.md) | mended |
| 764 | [A night that is better in every figure shown is held](764-better-night-is-held.md) | mended |
| 765 | [ROUGE-L and F1 dropped vowel signs](765-rouge-dropped-vowel-signs.md) | mended |
| 766 | [The base model was counted right though it wrote on](766-the-base-model-was-right-though-it-wrote-on.md) | mended |
| 767 | [A slow metric froze the coordinator after each restart](767-a-slow-metric-froze-the-coordinator.md) | mended |
| 768 | [llama.cpp ran Phi-3.5 with other RoPE factors](768-llama-cpp-ran-phi-3-5-with-other-rope-factors.md) | mended |
| 769 | [The export lacked an added chat template, and `ask` left `tools` undefined](769-the-export-lacked-the-chat-template.md) | mended |
| 770 | [The verdict outlasts the window by up to 15 minutes](770-verdict-outlasts-the-window.md) | mended |
| 771 | [`task --from` released an adapter that had no weights](771-an-adapter-with-no-weights-was-released.md) | mended |
| 772 | [An empty reasoning block was marked as part of the answer](772-an-empty-reasoning-block-was-part-of-the-answer.md) | mended |
| 773 | [`export-base` dropped the template for tools](773-export-base-dropped-the-template-for-tools.md) | mended |
| 780 | [`add` confirmed what it could not train](780-add-confirmed-what-it-could-not-train.md) | mended |
| 781 | [Erased examples could not be added again](781-erased-examples-could-not-be-added-again.md) | mended |
| 782 | [The inbox deleted a file that was being written](782-the-inbox-deleted-a-file-that-was-being-written.md) | mended |
| 783 | [Overwritten lines vanished in silence](783-overwritten-lines-vanished-in-silence.md) | mended |
| 784 | [Dropped lines were never trained again](784-dropped-lines-were-never-trained-again.md) | mended |
| 785 | [A TSV's rows merged at a quote, and a quoted cell lost its indentation](785-table-rows-merged-and-cells-lost-indentation.md) | mended |
| 786 | [Fields were dropped unasked, and `"train": 0` was trained](786-fields-were-dropped-unasked.md) | mended |
| 787 | [A conversation loses its tools and reasoning, and its end token is doubled](787-a-conversation-loses-its-tools-and-reasoning.md) | mended |
| 788 | [Followed lines are acknowledged twice](788-followed-lines-are-acknowledged-twice.md) | mended |
| 789 | [Erasing needed as much room as the text](789-erasing-needed-as-much-room-as-the-text.md) | mended |
| 790 | [An emptied queue was made anew](790-an-emptied-queue-was-made-anew.md) | mended |
| 791 | [`queue train` was undone each night](791-queue-train-was-undone-each-night.md) | mended |
| 792 | [`add` failed on SQLite 3.34, and after a fork](792-add-failed-on-old-sqlite-and-after-a-fork.md) | mended |
| 793 | [After `copytruncate`, a whole file is unreadable](793-copytruncate-makes-a-file-unreadable.md) | mended |
| 794 | [The advice to name the answer failed, and so did `messages=` on a CSV](794-the-advice-of-field-failed.md) | mended |
| 795 | [A release, or a JSON array, passes `--memory-mb`](795-a-release-or-an-array-passes-the-memory-limit.md) | mended |
| 796 | [Retries pass the byte cap](796-retries-pass-the-byte-cap.md) | mended |
| 800 | [Forgotten examples were trained, and written back](800-forgotten-examples-were-trained.md) | mended |
| 801 | [`fetch` sent secrets under `privacy.replace`](801-fetch-sent-secrets-under-privacy-replace.md) | mended |
| 802 | [`forget` left erased text in the database](802-forget-left-erased-text-in-the-database.md) | mended |
| 803 | [A census wrote single devices' fingerprints to the ledger](803-a-census-keeps-single-fingerprints.md) | mended in small fleets, and in the threat model |
| 804 | [An example entered a vote and a fingerprint](804-an-example-enters-a-vote-and-a-fingerprint.md) | mended |
| 805 | [Under ε, a wipe in mid-leg parks the next day's examples too](805-a-wipe-parks-the-next-days-examples.md) | mended |
| 806 | [Control characters in users' text reached the terminal](806-control-characters-reached-the-terminal.md) | mended |
| 810 | [A backlog of updates jammed an aggregator](810-a-backlog-of-updates-jammed-an-aggregator.md) | mended |
| 811 | [An outage of the split servers had the last devices refused as too late](811-an-outage-had-devices-refused-as-too-late.md) | mended |
| 812 | [A rollback before any training ended rehearsal for the night](812-an-early-rollback-ended-rehearsal.md) | mended |
| 813 | [A device never replayed after its own limit was raised](813-a-device-never-replayed-after-its-limit-was-raised.md) | mended |
| 814 | [A device that lost a ticket was taken for its own clone](814-a-lost-ticket-was-taken-for-a-clones.md) | mended |
| 815 | [Behind a TCP proxy on a slow link, a device never trains](815-an-unnamed-proxy-on-a-slow-link-stops-training.md) | mended |
| 816 | [Four finished clones locked out all others](816-four-finished-clones-lock-out-the-others.md) | mended |
| 817 | [A long `--kind` was never heard, and held every round open](817-a-long-kind-was-never-heard.md) | mended |
| 818 | [A device that was paused at the opening was called absent](818-a-device-paused-at-the-opening-is-called-absent.md) | mended |
| 820 | [Examples that named an unknown task were trained in another](820-an-unknown-task-trains-in-another.md) | mended |
| 830 | [`status` gave the figures of a replaced evaluation set](830-status-gave-a-replaced-sets-figures.md) | mended |
| 831 | [The loss on three devices' held-back examples is one device's](831-held-back-loss-is-one-devices.md) | mended |
| 832 | [Lone texts had an exact match of 0](832-lone-texts-had-an-exact-match-of-0.md) | mended |
| 833 | [`plan --like` gave a false reason for refusing a deployment's report](833-plan-refused-a-deployments-report.md) | mended |
| 834 | [`status --device`, `queue` and three messages say what is not so](834-status-queue-and-three-messages-are-wrong.md) | mended |
| 900 | [Devices stuck to a proxy that reached no server](900-devices-stuck-to-a-proxy-that-reached-no-server.md) | mended |
| 901 | [The death of a proxy's machine cuts the legs that go through it](901-a-proxys-death-cuts-its-legs.md) | mended |
| 902 | [A device of another release held every round open](902-an-outdated-device-held-every-round-open.md) | mended |
| 903 | [A coordinator that lags has a restarted device teach its stored passes twice](903-a-lagging-coordinator-has-passes-taught-twice.md) | mended |
| 904 | [A rollback past 14 rounds undercounts, and `retrain` then says that nothing was done](904-a-rollback-past-fourteen-rounds-miscounts.md) | mended |
| 905 | [Four uploads that broke off locked a device out](905-cut-uploads-locked-a-device-out.md) | mended |
| 910 | [A restore, or one flipped bit, moved `adapter` to another task](910-a-lost-adapter-moves-the-link.md) | mended |
| 911 | [Releasing the older of two unmeasured versions kept the newer night](911-an-older-release-keeps-the-newer-night.md) | mended |
| 912 | [`fetch` gave version 0 for a task that has a release](912-fetch-gives-version-0-for-a-release.md) | mended |
| 913 | [Devices that call only in rounds never got releases that were approved late](913-late-approvals-miss-devices.md) | mended |
| 914 | [`ask --state` answered from damaged files](914-ask-answered-from-damaged-files.md) | mended |
| 915 | [A device that is paused in mid-download spends its byte cap twice](915-cap-spent-twice-after-a-pause.md) | mended |
| 916 | [On a real model, `ask` did not always print the likeliest answer](916-ask-was-not-the-likeliest-answer.md) | mended |
| 917 | [Under a cap below one adapter's size, a device never got a release](917-a-small-cap-never-gets-a-release.md) | mended |
| 918 | [A small queue was full for good](918-a-small-queue-was-full-for-good.md) | mended |
| 919 | [After a rollback was undone, examples with outdated answers voted again](919-an-undone-rollback-revives-old-votes.md) | mended |
| 920 | [The night in which a cluster was found could not be trained again](920-a-found-clusters-first-night-could-not-be-retrained.md) | mended |
| 921 | [After a restore, a night that was rolled back is trained again](921-restore-trains-a-rolled-back-night-again.md) | mended in part |
| 922 | [Lowering `token_limit` ended all releases](922-a-lower-token-limit-ends-releases.md) | mended |
| 923 | [After the restore of a backup that was three releases old, no night was released](923-an-old-backup-ends-verdicts.md) | mended |
| 924 | [`retrain` taught what was in the weights](924-retrain-taught-what-was-in-the-weights.md) | mended |
| 925 | [`retrain` after a restore taught twice](925-retrain-after-a-restore-taught-twice.md) | mended |
| 926 | [A backup lacked an evaluation set, and its restore removed the set in silence](926-a-backup-dropped-the-evaluation-set-in-silence.md) | mended |
| 927 | [A power cut and a restore undid a revocation](927-a-power-cut-and-a-restore-undid-a-revocation.md) | mended |
| 928 | [A rollback in an abandoned history withdrew a later backup's release](928-a-rollback-in-another-history-withdrew-a-release.md) | mended |
| 929 | [A rebase that was killed after its backup refused to run again](929-a-killed-rebase-could-not-be-run-again.md) | mended |
| 930 | [After the upgrade, a saved table was not recognised](930-an-upgrade-made-a-saved-table-look-new.md) | mended |
| 931 | [A device of an earlier release took a second name](931-an-outdated-device-took-a-second-name.md) | mended |
| 932 | [A revoked key that had got back in stayed enrolled after an upgrade](932-a-revoked-key-stayed-enrolled-after-an-upgrade.md) | mended |
| 933 | [With `--skip-broken`, a newly broken line made a saved batch look new](933-a-newly-broken-line-made-a-batch-look-new.md) | mended |
| 940 | [After `scrub --give-up`, a device swapped its sound adapter for the older release](940-a-lost-release-is-swapped-for-an-older-one.md) | mended |
| 941 | [With one node's folder unreadable, commands ended in a traceback](941-commands-crashed-on-an-unreadable-node.md) | mended |
| 942 | [A blob's file that could not be opened was never mended](942-an-unreadable-copy-was-never-mended.md) | mended |
| 943 | [Restoring a backup from mid-round still overwrote that night's report](943-a-mid-round-restore-overwrote-a-report.md) | mended |
| 944 | [`archive` was up to date over an empty file](944-an-empty-archive-file-was-up-to-date.md) | mended |
| 945 | [A log that has gone back within one night cannot be backed up at first](945-mid-night-log-cannot-be-backed-up.md) | mended |
| 946 | [The host `ip6-localhost` listened on every address](946-a-name-for-loopback-listened-everywhere.md) | mended |
| 947 | [A restore lost forgotten rows in silence](947-restore-lost-forgotten-rows-in-silence.md) | mended |
| 950 | [A replaced machine that comes back stops its sound successor](950-a-replaced-machine-stops-its-successor.md) | mended |
| 951 | [After a rollback is undone, `retrain` teaches a cut-off leg's stored passes twice](951-an-undone-rollback-has-stored-passes-taught-twice.md) | mended |
| 952 | [A round closed at its opening on devices that had been upgraded](952-a-round-closed-before-upgraded-devices-called.md) | mended |
| 953 | [A replaced machine that boots again stops its successor for good](953-replaced-machine-boots-again.md) | mended |
| 960 | [The inbox deleted a file that two writers had opened](960-inbox-deleted-a-file-with-two-writers.md) | mended |
| 961 | [The inbox queued half of a table's row](961-inbox-queued-half-a-row.md) | mended |
| 962 | [A device that was wiped at the upgrade trained a file again](962-a-device-wiped-at-the-upgrade-trained-a-file-again.md) | mended |
| 964 | [`retrain --round` left out examples that were in no live version](964-retrain-left-out-what-was-in-no-version.md) | mended |
| 965 | [A dotted `--field` dropped its siblings, and templates stored junk](965-a-dotted-field-dropped-its-siblings.md) | mended |
| 966 | [A TSV's rows still merged, if one between the quotes had two quotes](966-a-tsvs-rows-still-merged.md) | mended |
| 967 | [`fetch` ignored the device's own `--replace`](967-fetch-ignored-the-devices-own-rules.md) | mended |
| 968 | [`forget` copied the waiting text to the temporary folder](968-forget-copied-the-queue-to-tmp.md) | mended |
| 969 | [A small queue was still full for good](969-small-queue-was-still-full-for-good.md) | mended in part |
| 970 | [A rollback to a higher number withdrew nothing](970-rollback-to-a-higher-number.md) | mended |
| 971 | [`adapter` moved to another task after a rename and a restore, or a lost disk](971-link-moves-after-a-rename-or-a-lost-disk.md) | mended |
| 972 | [A finding against withdrawn weights kept sound releases out](972-finding-against-withdrawn-weights.md) | mended |
| 973 | [One flipped bit in `release.json` ended the device](973-flipped-bit-in-release-json.md) | mended |
| 974 | [`rekey` made a device take a release that it had turned down](974-rekey-lets-in-a-release-that-was-turned-down.md) | mended |
| 980 | [After a rollback, going back to 0.2.0 ended in a traceback](980-going-back-after-a-rollback.md) | mended |
| 981 | [After going back, two revocations became one name](981-two-revocations-one-name.md) | mended |
| 982 | [`rebase` kept an incomplete backup, and deleted a version's only copy](982-rebase-kept-an-incomplete-backup.md) | mended |
| 983 | [A restore still withdrew the backup's own release if a night had been held](983-a-held-night-counted-as-shared-work.md) | mended |
| 984 | [`ask --state` answers from damaged settings files, and `fetch` mends none](984-ask-answers-from-damaged-settings.md) | mended |
| 985 | [A metric with a pool of processes stalled the verdict](985-a-metric-with-a-pool.md) | mended |
| 987 | [The promise check's V2 compares the releases of two tasks](987-v2-compares-releases-of-two-tasks.md) | mended |
| 988 | [In the promise check, a clock that was set back broke every call between servers](988-the-rigs-wrong-clock-broke-calls.md) | mended |
| 989 | [An aggregator's backlog was missed for one heartbeat](989-a-backlog-was-missed-for-a-beat.md) | mended |
| 990 | [The test of a backlog timed out on a quiet machine](990-a-starved-aggregator-can-still-jam.md) | mended in part |
| 991 | [A census ended without one of its strays, and their task had no cluster that night](991-a-census-ended-without-a-stray.md) | mended |
| 992 | [`release` and `rollback` took a version that could not be read](992-a-lost-version-could-be-released.md) | mended |
| 993 | [The hosts `127.1` and `ip6-localhost.` listened on every address](993-short-loopback-hosts-listened-everywhere.md) | mended |
| 994 | [A phone number passed for a range of years](994-a-phone-number-passed-for-years.md) | mended |
| 1000 | [A replaced machine's coordinator led by its old settings](1000-a-replaced-coordinator-led-by-its-old-settings.md) | mended |
| 1001 | [A round closed on upgraded devices that were paused](1001-a-round-closed-on-upgraded-devices-that-were-paused.md) | mended |
| 1020 | [A batch that came again slightly changed spoilt the one that waited](1020-a-changed-batch-spoilt-the-waiting-one.md) | mended |
| 1021 | [Lines that `--skip-broken` left out were called saved](1021-lines-left-out-were-called-saved.md) | mended |
| 1022 | [An old disk put `adapter` back on the former task](1022-old-disk-keeps-the-former-task.md) | mended |
| 1023 | [A device that was wiped at the upgrade still trained twice](1023-a-device-wiped-at-the-upgrade-still-trained-twice.md) | mended |
| 1024 | [An inbox file that had grown was trained twice after a lost disk](1024-a-grown-inbox-file-was-trained-twice.md) | mended |
| 1025 | [`retrain` passed over forgotten rows in silence](1025-retrain-passed-over-forgotten-rows.md) | mended |
| 1026 | [A finding against weights that a restore had undone kept sound releases out](1026-finding-outlasts-a-restore.md) | a limit |
| 1027 | [`Trainer(replace=...)` did not reach `fetch` before the first `train`](1027-trainers-rules-did-not-reach-fetch.md) | mended |
| 1028 | [`--field` dropped what lay beside a prompt in a list, and templates stored junk](1028-field-dropped-siblings-in-a-list.md) | mended |
| 1029 | [A new day's log was taken for the last one, mended](1029-a-new-log-was-taken-for-the-last-one-mended.md) | mended |
| 1040 | [A restore released a version that had been rolled back twice](1040-restore-released-a-version-withdrawn-twice.md) | mended |
| 1041 | [A restore withdrew a held night that the operator had released](1041-restore-withdrew-an-overruled-night.md) | mended |
| 1042 | [`scrub --give-up` released a held version that had been on trial](1042-give-up-released-a-trial.md) | mended |
| 1043 | [After the upgrade shut an honest device out, every token for it was refused](1043-honest-device-could-not-be-enrolled.md) | mended |
| 1044 | [The upgrade withdrew an imported adapter that nobody had rolled back](1044-upgrade-withdrew-an-import.md) | mended |
| 1045 | [A second restore brought a replaced key back](1045-restore-brought-a-replaced-key-back.md) | mended |
| 1046 | [The examples of an update that was given up are taught twice](1046-lost-update-is-taught-twice.md) | mended |
| 1060 | [A rebase left out examples that had been retrained](1060-rebase-left-out-retrained-examples.md) | mended |
| 1061 | [After a restore, a held night was trained again and released](1061-restore-released-a-held-night.md) | mended |
| 1062 | [After an interrupted `rollback`, a restore trained that night again](1062-interrupted-rollback-noted-no-legs.md) | mended |
| 1063 | [A few wrong labels in an evaluation set held sound nights](1063-wrong-labels-in-a-set-held-sound-nights.md) | mended |
| 1064 | [After an outage past the window's end, the first half of the votes decided](1064-late-servers-heard-only-half-of-the-votes.md) | mended |
| 1065 | [A split server's outage during the vote left a sound night unreleased](1065-an-outage-in-the-vote-left-a-night-unmeasured.md) | mended |
| 1066 | [A rebase or a restore forgets a pause](1066-a-rebase-or-a-restore-forgets-a-pause.md) | mended, with a limit |
| 1075 | [A chatty log still passed for a mend](1075-a-chatty-log-still-passed-for-a-mend.md) | mended |
| 1076 | [A few familiar examples trained in the wrong task](1076-examples-with-no-vote-joined-the-last-cluster.md) | mended |
| 1077 | [The default rules changed what answers depend on, in silence](1077-default-rules-changed-prompts-in-silence.md) | mended |
| 1078 | [Queued conversations with `tools` were skipped for good](1078-queued-tools-could-never-be-trained.md) | mended |
| 1079 | [A mended and rotated file was acknowledged twice](1079-a-mended-and-rotated-file-was-trained-twice.md) | mended |
| 1080 | [After a restart, an ε in one machine's file is forgotten](1080-epsilon-in-one-file-is-forgotten.md) | mended |
| 1088 | [One clone's move to another task took the others with it](1088-a-clones-move-drags-the-others.md) | mended |
| 1089 | [A restore ended a device's finding, though the same night was trained again](1089-restore-ends-a-finding-though-the-night-is-trained-again.md) | mended |
| 1090 | [A store node that died came back on a copy of `data`](1090-node-comes-back-on-a-copy.md) | mended |
| 1091 | [`rollback` took a version whose lead was damaged](1091-rollback-took-a-damaged-lead.md) | mended |
| 1092 | [With a bucket, two empty disks never got their claims](1092-two-empty-disks-and-a-bucket.md) | mended |
| 1100 | [Mending a copy took its original out of the bookmark](1100-mending-a-copy-dropped-its-originals-span.md) | mended |
| 1101 | [A kill had an open inbox file's first lines added twice](1101-a-kill-doubled-an-open-inbox-files-first-lines.md) | mended |
| 1102 | [A restore lost forgotten followed lines in silence](1102-forgotten-followed-lines-were-lost-in-a-restore.md) | mended |
| 1103 | [Three ways left secrets within reach on a device's disk](1103-three-ways-left-secrets-on-a-disk.md) | mended |
| 1104 | [Following failed on a read-only root](1104-following-failed-with-no-temporary-folder.md) | mended |
| 1105 | [A memory limit of cgroup v1 was ignored](1105-memory-limits-of-cgroup-v1-were-ignored.md) | mended |
| 1106 | [Rehearsal used unsaved examples, and could end a night](1106-rehearsal-used-unsaved-examples.md) | mended |
| 1107 | [A lost disk's unfinished leg was taught twice](1107-a-lost-disks-leg-was-taught-twice.md) | mended |
| 1110 | [Under a disk quota, a release was downloaded again at every call](1110-release-is-downloaded-at-every-call-under-a-quota.md) | mended |
| 1111 | [A request that was too large for its server was repeated for ever](1111-oversized-request-is-repeated-for-ever.md) | mended |
| 1112 | [Withdrawn weights stayed in use while the rollback's target could not be read](1112-unreadable-release-keeps-withdrawn-weights-in-use.md) | mended |
| 1113 | [A device that was too small to rehearse gave up its own examples for the night](1113-too-small-to-rehearse-ends-the-night.md) | mended |
| 1120 | [A leg that was given up hid a device that waited in another cluster](1120-a-leg-given-up-hid-a-waiting-device.md) | mended |
| 1121 | [Refusals that the round never heard of, and waits with no reason](1121-refusals-that-the-round-never-heard-of.md) | mended |
| 1122 | [One upgraded device with nothing to train closed the round on the rest](1122-an-idle-upgraded-device-closed-the-round.md) | mended |
| 1123 | [Under `privacy.epsilon` a cluster's last devices find no company](1123-the-last-devices-find-no-company-under-epsilon.md) | mended, with a limit |
| 1130 | [By default an adapter gave back phone numbers](1130-adapters-gave-back-phone-numbers.md) | mended |
| 1131 | [Running coordinators kept their old privacy settings](1131-running-coordinators-kept-their-old-privacy.md) | mended |
| 1132 | [Numbers across a slash or a line break were not replaced](1132-numbers-across-a-slash-or-a-line-break.md) | mended |
| 1140 | [An evaluation set with no usable example counted as none](1140-an-unusable-evaluation-set-counted-as-none.md) | mended |
| 1141 | [`evaluation-set --remove` said that devices decide, where they do not vote](1141-removing-a-set-named-votes-that-do-not-exist.md) | mended |
| 1142 | [Zero-width joiners split words in ROUGE-L and F1](1142-joiners-split-words.md) | mended |
| 1143 | [A trial among a few devices reached most of those that came later](1143-a-small-trial-reached-most-later-devices.md) | mended |
| 1144 | [`status` called a night ordered to be retrained after the order had lapsed](1144-status-called-a-lapsed-order-standing.md) | mended |
| 1150 | [`status` called a sound server down](1150-status-called-a-sound-server-down.md) | mended |
| 1151 | [`status` missed a full disk, or advised a larger quota for it](1151-status-missed-a-full-disk.md) | mended |
| 1152 | [A store node that died after `data` was edited came back on empty folders](1152-a-node-came-back-on-empty-folders.md) | mended |
| 1153 | [A draft's name passed for the store's identity](1153-a-draft-passed-for-the-stores-identity.md) | mended |
| 1154 | [A backup did not notice that its disk had lost a write](1154-a-backup-missed-a-failed-sync.md) | mended |
| 1155 | [`scrub --from` refused a whole backup for one damaged file](1155-scrub-refused-a-backup-with-one-bad-file.md) | mended |
| 1156 | [`archive` and `audit` ended well on a log that had gone back](1156-archive-passed-a-log-that-had-gone-back.md) | mended |
| 1157 | [The environment moved the bucket, and a line break in a key was accepted](1157-the-environment-moved-the-bucket.md) | mended |
| 1158 | [Two disks could lose their last two seconds in silence](1158-two-disks-lost-their-last-entries-in-silence.md) | mended |
| 1159 | [A clone of a whole machine swept the original's bucket](1159-a-clone-swept-the-originals-bucket.md) | mended |
| 1160 | [`retrain` misses rows that a replay saved after the night was first ordered](1160-retrain-misses-a-later-replay.md) | mended |
| 1170 | [A rebase parks a night that came back while its device was off](1170-rebase-parks-a-night-that-came-back.md) | mended |
| 1171 | [An empty round waits for outdated devices](1171-an-empty-round-waits-for-outdated-devices.md) | mended |
| 1172 | [A restarted application never said that it had stopped at its cap](1172-a-stop-at-the-cap-was-never-said.md) | mended |
| 1173 | [A wide trial among few devices misses later ones](1173-a-wide-trial-misses-later-devices.md) | mended |
| 1200 | [One machine held two nodes of a store group](1200-a-machine-held-two-nodes-of-a-group.md) | mended |
| 1201 | [A new replica crashes a busy worker](1201-a-new-replica-crashes-a-busy-worker.md) | mended |
| 1202 | [A device that stays on runs out of memory](1202-a-device-that-stays-on-runs-out-of-memory.md) | mended |
| 1203 | [A task that was retired in mid-round, and declared again, was taught its cut-off legs twice](1203-a-revived-task-was-taught-twice.md) | mended |
| 1220 | [After the application's own `fetch`, `--on-release` missed a rollback](1220-on-release-missed-a-rollback-after-a-fetch.md) | mended |
| 1221 | [A damaged `adapter.gguf` was made again, and the application was not told](1221-a-mended-gguf-was-not-announced.md) | mended |
| 1222 | [A cut-off leg is taught twice if its file changes](1222-a-cut-off-leg-is-taught-twice-if-its-file-changes.md) | mended |
| 1223 | [`retrain` misses a large export under `unique`](1223-retrain-misses-a-large-export-under-unique.md) | mended |
| 1224 | [New broken lines are hidden by mended ones](1224-new-broken-lines-are-hidden-by-mended-ones.md) | mended |
| 1225 | [Each mend has a retrained night trained again](1225-each-mend-has-a-retrained-night-trained-again.md) | mended |
| 1226 | [A few old examples kept `adapter` on the former task](1226-leftovers-kept-the-former-tasks-adapter.md) | mended |
| 1227 | [A new rule for secrets missed every device that had begun its round](1227-a-new-rule-missed-devices-in-a-round.md) | mended |
| 1228 | [`retrain` of a former task moved `adapter` back to it](1228-retrain-moved-the-link.md) | mended |
| 1229 | [SIGTERM waited for the whole reading of the data folder](1229-stop-waits-for-the-reading.md) | mended |
| 1230 | [Three tables were misread with code 0](1230-three-misread-tables.md) | mended |
| 1231 | [The rule `phone` scrambled some dates, times and decimals](1231-dates-were-scrambled.md) | mended |
| 1232 | [Under `--files unique`, a wiped device trained its export again if that came a round late](1232-late-export-after-a-wipe.md) | mended |
| 1233 | [After a change to or from `--files replace`, a wiped device trained unchanged files again](1233-wipe-after-a-change-of-files.md) | mended |
| 1234 | [`forget()` from `on_progress` had the device loop past its byte cap](1234-forget-in-on-progress.md) | mended |
| 1235 | [A forked worker kept the state folder after its trainer was closed](1235-forked-child-keeps-the-state-folder.md) | mended |
| 1240 | [Giving an evaluation set let in weights that a device had turned down](1240-an-evaluation-set-ended-findings.md) | mended |
| 1241 | [After going back from a rebase, a device did not know which night an example was in](1241-going-back-forgot-each-rows-leg.md) | mended |
| 1242 | [In an upgraded deployment, a rebase trained nights that had been held](1242-an-upgrade-forgot-held-nights.md) | mended |
| 1243 | [Going back from a rebase parked new examples together with saved ones](1243-going-back-parked-new-examples.md) | mended |
| 1244 | [After `rekey`, `adapter` moved to another task](1244-rekey-moved-the-link.md) | mended |
| 1245 | [`retire` and `status` misled about a task that devices name](1245-retiring-a-named-task.md) | mended |
| 1246 | [`evaluate` advised a rollback to a withdrawn version](1246-evaluate-advised-a-withdrawn-version.md) | mended |
| 1247 | [After an upgrade from 0.1.0, `status` offered a `retrain` that was refused](1247-status-offered-a-retrain-that-is-refused.md) | mended |
| 1248 | [Renaming a task turned its own metric off](1248-a-new-name-ended-a-tasks-metric.md) | mended |
| 1249 | [A `trim` in mid-round skips `on_night` in silence](1249-a-trim-in-mid-round-skips-on-night-in-silence.md) | mended in part |
| 1260 | [A small task waited for ever](1260-a-small-task-waited-for-ever.md) | a question in `status` |
| 1261 | [A waiting run was described by another run's fingerprint](1261-a-waiting-run-sent-another-runs-fingerprint.md) | mended |
| 1262 | [A blurred centre let another task in, night after night](1262-a-blurred-centre-stayed-blurred.md) | mended by default |
| 1280 | [Parts of a file that is sorted by answer trained in another task's cluster](1280-a-sorted-files-labels-trained-in-another-task.md) | mended |
| 1281 | [A few examples beside or amid another task trained with their neighbours](1281-a-few-examples-trained-with-their-neighbours.md) | mended in part |
| 1282 | [A small device waited, since its free answers repeated by chance](1282-quoted-answers-passed-for-labels.md) | mended in part |
| 1283 | [A spell of favourite labels was cut off, and trained with short free answers](1283-a-spell-of-labels-was-cut-off.md) | mended |
| 1284 | [Examples waited for a task that could not be declared](1284-a-name-that-no-task-can-have.md) | mended |
| 1285 | [After `forget`, new examples were held back for the whole night](1285-forget-had-new-examples-held-back.md) | mended |
| 1286 | [Commands advised `retrain` under `privacy.epsilon`, which refuses it](1286-advice-to-retrain-under-epsilon.md) | mended |
| 1287 | [Under `privacy.epsilon` the ledger had each leg's loss without noise](1287-losses-without-noise.md) | mended |
| 1288 | [A token stayed in the list of processes](1288-a-token-in-the-list-of-processes.md) | mended |
| 1289 | [Examples that were held back under a function's old code went on measuring](1289-an-edited-function-erased-nothing.md) | mended |
| 1300 | [A latecomer's lesson stayed in the lead](1300-a-latecomers-lesson-stayed-in-the-lead.md) | mended |
| 1301 | [The last merge spoilt a version](1301-the-last-merge-spoilt-a-version.md) | mended |
| 1302 | [A `restart` voided a young leg](1302-a-restart-voided-a-young-leg.md) | mended |
| 1303 | [A huge backlog was refused as malformed](1303-a-huge-backlog-was-malformed.md) | mended |
| 1304 | [A slow device's own labels are not learnt in a small cluster](1304-a-slow-devices-own-labels-are-not-learnt.md) | mended |
| 1320 | [`archive` skipped records that a second restore brought back](1320-archive-skipped-a-newer-backups-records.md) | mended |
| 1321 | [A restore ended a trial in silence](1321-a-restore-ended-a-trial.md) | mended |
| 1322 | [A restore brought back a night that a release had passed over](1322-a-restore-brought-back-a-night-that-was-passed-over.md) | mended |
| 1323 | [One damaged file made `restore` refuse a whole backup](1323-one-damaged-file-lost-a-whole-backup.md) | mended |
| 1324 | [`upgrade` went on with an incomplete backup](1324-upgrade-went-on-with-an-incomplete-backup.md) | mended |
| 1325 | [Two more children were started by a real fork](1325-two-more-children-were-started-by-a-fork.md) | mended |
| 1326 | [A restore or a rebase gave clusters' ids again](1326-clusters-ids-were-given-again.md) | mended |
| 1327 | [A disk that hung as `up` started held up every server, and every command](1327-a-hung-disk-held-up-every-server.md) | mended |
| 1328 | [`up` ended if all of `data` was read-only](1328-up-ended-on-a-read-only-data-folder.md) | mended |
| 1329 | [Three nodes on one disk counted on the same room](1329-three-nodes-counted-on-the-same-room.md) | mended |
| 1330 | [A replaced machine could begin a ledger in a store that was emptied for a restore](1330-a-replaced-machine-could-begin-a-ledger.md) | mended |
| 1331 | [A restore trained again what an earlier release's rollback had set aside](1331-an-old-rollback-named-no-legs.md) | mended |
| 1332 | [Around an upgrade, two messages gave wrong advice](1332-upgrade-gave-advice-that-cannot-be-followed.md) | mended |
| 1333 | [Against an earlier release's running servers, commands did not mention `upgrade`](1333-commands-did-not-mention-upgrade.md) | mended |
| 1350 | [A rollback left the withdrawn weights in clusters that were founded from them](1350-a-rollback-left-its-weights-in-descendants.md) | mended |
| 1351 | [A night that ruined a fifth of the devices' work was released](1351-a-night-that-ruined-a-fifth-was-released.md) | mended; the rest is a limit |
| 1352 | [Ending a trial imposed the release on a device that had turned it down](1352-ending-a-trial-imposed-the-release.md) | mended |
| 1353 | [After an outage, an unusable evaluation set left the votes no time](1353-an-unusable-set-left-the-votes-no-time.md) | mended |
| 1354 | [`fetch` and `ask` mended no deleted `config.json`](1354-fetch-mended-no-deleted-file.md) | mended |
| 1355 | [A download that kept its progress was tried ever more rarely](1355-a-resumed-download-counted-as-wasted.md) | mended |
| 1356 | [A device with over 32 adapters could leave a finding unreported](1356-a-finding-could-miss-the-report.md) | mended |
| 1357 | [A waiting update, or a coordinator that lagged, took a device past its cap](1357-two-ways-past-the-byte-cap.md) | mended |
| 1358 | [After a new rule for secrets, a device took a release that it had not measured](1358-a-new-rule-let-in-an-unmeasured-release.md) | mended |
| 1380 | [A file that was trimmed while the state folder was lost was trained again](1380-file-trimmed-across-a-wipe.md) | mended |
| 1400 | [`--descendants withdraw` did nothing after a rollback with `keep`](1400-withdraw-after-keep-did-nothing.md) | mended |
| 1401 | [Naming the task of examples that already waited did not move `adapter`](1401-naming-waiting-examples-moved-no-link.md) | mended |
| 1402 | [A first evaluation set on a ruinous night ended devices' evidence](1402-a-first-set-on-a-ruinous-night.md) | mended |
| 1403 | [`retrain` still moved `adapter` if its first leg was not saved](1403-an-unsaved-retrain-moved-the-link.md) | mended |
| 1404 | [A new field has an export trained again](1404-a-new-field-has-an-export-trained-again.md) | mended |
| 1405 | [`retrain` misses an earlier export after a new field](1405-retrain-misses-an-earlier-export-after-a-new-field.md) | mended |
| 1406 | [A restore made an order of the rollback that had ended a trial](1406-a-restore-made-a-trials-end-an-order.md) | mended |
| 1407 | [An objection ended once its device had lost the examples](1407-an-objection-ended-with-its-examples.md) | mended |
| 1415 | [A damaged log costs a backup its last night](1415-a-damaged-log-costs-a-backup-its-last-night.md) | mended |
| 1416 | [`rollback` offers a `retrain` that is refused](1416-rollback-offers-a-retrain-that-is-refused.md) | mended |
| 1430 | [A wait after a new rule for secrets was blamed on a split server](1430-a-wait-after-a-new-rule-was-blamed-on-a-split-server.md) | mended |
| 1431 | [`evaluate` overlooked a side cluster](1431-evaluate-overlooked-a-side-cluster.md) | mended |
| 1432 | [A declared task leaves its side cluster](1432-a-declared-task-leaves-its-side-cluster.md) | mended |
| 1433 | [Editing a decorated finder erased nothing](1433-editing-a-decorated-finder-erased-nothing.md) | mended |
| 1434 | [A side cluster captures a device's link](1434-a-side-cluster-captures-a-devices-link.md) | mended |
| 1445 | [Two tasks of free text with the same lengths and words share a cluster](1445-two-tasks-of-free-text-with-the-same-lengths-and-words-share-a-cluster.md) | a question in `status` |
| 1446 | [A depot with long labels of its own is taken for another task](1446-a-depot-with-long-labels-of-its-own-is-taken-for-another-task.md) | a question in `status` |
| 1447 | [Twelve thousand callers in one second slow a night](1447-twelve-thousand-callers-in-one-second-slow-a-night.md) | mended, with a limit |
| 1500 | [A cut-off leg was taught twice if its file was away when the device next trained](1500-a-cut-off-leg-whose-file-was-away-was-taught-twice.md) | mended |
| 1501 | [A server's start could crash servers on other machines](1501-a-servers-start-crashed-others.md) | mended |
| 1520 | [After a new rule, held-back lines of an earlier export were not made again](1520-held-back-lines-of-an-export-were-not-made-again.md) | mended |
| 1521 | [A rule that was added and taken out again erased the held-back examples for good](1521-a-rule-that-was-taken-out-erased-held-back-examples.md) | mended |
| 1522 | [`forget --all` stopped no followed line from being trained](1522-forget-all-left-followed-lines-waiting.md) | mended |
| 1523 | [A rollback on a disk that stayed full ran no `--on-release`](1523-a-rollback-on-a-full-disk-ran-no-hook.md) | mended |
| 1524 | [The queue took nearly twice `--queue-mb`](1524-the-queue-took-twice-its-limit.md) | mended |
| 1525 | [Many followed files take a device past `--memory-mb`](1525-many-followed-files-pass-the-memory-limit.md) | mended in part |
| 1526 | [SIGTERM waited for the whole inbox](1526-a-stop-waited-for-the-whole-inbox.md) | mended |
| 1527 | [The inbox deleted a file whose content was new, as a repeat](1527-the-inbox-deleted-a-new-file-as-a-repeat.md) | mended |
| 1540 | [A restore that lacked a rollback's target undid the rollback](1540-a-restore-without-its-target-undid-a-rollback.md) | mended |
| 1541 | [`scrub --from` put back no snapshot that had been deleted, and then nothing else](1541-scrub-put-back-no-deleted-snapshot.md) | mended |
| 1542 | [A nearly full disk left half a restore, which servers served](1542-a-full-disk-left-half-a-restore-in-service.md) | mended |
| 1543 | [Setting a backup's last night aside parked every later night](1543-setting-a-backups-last-night-aside-parked-later-ones.md) | mended |
| 1544 | [A second rollback had a restore undo the first](1544-a-second-rollback-had-a-restore-undo-the-first.md) | mended |
| 1545 | [A flipped bit in a backup's manifest dropped the release](1545-a-misspelt-key-in-the-manifest-dropped-a-release.md) | mended |
| 1560 | [`--descendants withdraw` wiped a kept task that the question did not name](1560-withdraw-wiped-a-kept-task.md) | mended |
| 1561 | [After a restore, `adapter` went back to the device's former task](1561-old-rows-moved-the-link-after-a-restore.md) | mended |
| 1562 | [A finder that loads its detector lazily erased the held-back examples at every start](1562-a-lazy-finder-erased-held-back-examples.md) | mended |
| 1563 | [After a new `--field`, saved lines that reached an export late were acknowledged again](1563-late-lines-of-an-export-were-acknowledged-again.md) | mended |
| 1564 | [Under `unique`, a wiped device trains saved lines again if its first export lacks them](1564-lines-that-the-first-export-lacks-are-trained-again.md) | mended |
| 1565 | [An evaluation set that is given a night early never ends devices' old evidence](1565-a-set-given-a-night-early.md) | a limit |
| 1566 | [A template of empty fields was trained if it was the `instruction`](1566-an-empty-instruction-was-trained.md) | mended |
| 1567 | [One objector's old disk ended its objection](1567-an-old-disk-ended-an-objection.md) | mended |
| 1600 | [Leftovers that got new rows unsaid a named task](1600-leftovers-with-new-rows-unsaid-a-named-task.md) | mended |
| 1601 | [After a rebase, a device's few examples waited though their task was declared again](1601-a-few-examples-waited-after-a-rebase.md) | mended |
| 1602 | [A misspelt task's name did not move `adapter` once it was retired into the right task](1602-a-retired-name-moved-no-link.md) | mended |
| 1603 | [Examples that were to be held back did not count towards a new cluster](1603-held-back-examples-did-not-count-towards-a-cluster.md) | mended |
| 1604 | [A census did not hear a stray that was rehearsing, and founded nothing](1604-a-census-missed-a-stray-that-rehearsed.md) | mended |
| 1620 | [A rebase trained a task's old and new answers together](1620-a-rebase-trained-old-and-new-answers-together.md) | mended |
| 1621 | [A rollback overlooked descendants that had no release](1621-a-rollback-overlooked-descendants-with-no-release.md) | mended |
| 1622 | [A node with an empty disk marked a blobs' folder that was not mounted](1622-an-empty-node-marked-an-unmounted-blobs-folder.md) | mended |
| 1640 | [Questions about unfinished legs jammed starved aggregators](1640-questions-about-unfinished-legs-jammed-the-aggregators.md) | mended |
| 1641 | [An aggregator whose loop was never late began more handshakes than it could finish](1641-an-aggregator-began-more-handshakes-than-it-could-finish.md) | mended |
| 1642 | [A worker that died as it was dialled could end its split server](1642-a-worker-that-died-as-it-was-dialled-ended-its-split-server.md) | mended |
| 1643 | [A slow link between two workers stalls their cluster](1643-a-slow-link-between-workers-stalls-its-cluster.md) | mended |
| 1660 | [Under ε, a wipe in mid-leg parked the inbox's next files](1660-a-wipe-parked-the-inboxs-next-files.md) | mended |
| 1661 | [`retrain` missed a large rewritten file that was settled by `queue drop`](1661-retrain-missed-a-file-that-was-settled-by-drop.md) | mended |
| 1662 | [A wiped device with another `--field` trained its files again](1662-other-fields-after-a-loss-trained-files-again.md) | mended |
| 1663 | [`forget` dropped examples that waited for `retrain`, in silence](1663-forget-dropped-ordered-examples-in-silence.md) | mended |
| 1664 | [An inbox that could not be listed looked empty](1664-an-inbox-that-could-not-be-listed-looked-empty.md) | mended |
| 1665 | [A long note of a leg's rows made a check-in too large](1665-a-long-note-made-a-check-in-too-large.md) | mended |
| 1700 | [`scrub --from` took no snapshot from the backup that had just been restored](1700-scrub-refused-the-backup-that-was-restored.md) | mended |
| 1701 | [`--earlier-answers leave-out` trained some of the old answers](1701-leave-out-trained-some-old-answers.md) | mended |
| 1702 | [After a restore and a rollback, devices trained the rest of a held night](1702-a-restore-shortened-a-held-night.md) | mended |
| 1720 | [A cut-off leg is taught twice if its lines come back in a new export](1720-a-cut-off-leg-that-returns-in-a-new-export-is-taught-twice.md) | mended |
| 1721 | [`forget --all` left followed lines that waited for `retrain`](1721-forget-all-left-ordered-lines.md) | mended |
| 1722 | [After a wipe and another `--field`, a file that came a night late was acknowledged again](1722-other-fields-and-a-late-file.md) | mended |
| 1724 | [The inbox deleted a new namesake if `--field` dropped the fields that differ](1724-the-inbox-deleted-a-namesake-whose-fields-were-passed-over.md) | mended |
| 1725 | [`task` refused what 0.2.0 had accepted, and no upgrade step said so](1725-task-was-refused-with-no-upgrade-step.md) | mended |
| 1726 | [Under ε, a wiped device's cut-off passes were trained twice under another batch's name](1726-cut-off-passes-came-again-under-another-name.md) | mended |
| 1740 | [An edit to a method that the finder calls was not seen](1740-an-edit-to-a-method-that-the-finder-calls-was-not-seen.md) | mended |
| 1741 | [Every finder was kept for ever](1741-every-finder-was-kept-for-ever.md) | mended |
| 1742 | [`queue train NAME` was undone by the next reading](1742-queue-train-was-undone-by-the-next-reading.md) | mended |
| 1743 | [A detector in a global passed for an edit](1743-a-detector-in-a-global-passed-for-an-edit.md) | mended |
| 1744 | [Lines that the user called new were parked again](1744-lines-that-the-user-called-new-were-parked-again.md) | mended |
| 1760 | [A file that is trimmed and then rotated is trained again](1760-a-file-that-is-trimmed-and-then-rotated-is-trained-again.md) | mended in part |
| 1780 | [After two changes of answers and an undone rollback, `leave-out` trains the middle answers](1780-leave-out-trains-the-middle-answers.md) | mended |
| 1781 | [`leave-out` parks an unlike task that was retired into one whose answers had changed](1781-leave-out-parks-a-task-that-was-joined-later.md) | mended |
| 1790 | [A lone device is refused by the cluster that it founded](1790-a-lone-device-is-refused-by-the-cluster-that-it-founded.md) | mended |
| 1801, 1802 | [An outage of the store cut the vote short](1802-a-stores-outage-cut-the-vote-short.md) | mended |
| 1803, 1940, 1944, 1980 | [A coordinator's restart cut the vote short](1803-a-coordinators-restart-cut-the-vote-short.md) | mended |
| 1804 | [An outage of the store cut a census short](1804-a-stores-outage-cut-a-census-short.md) | mended |
| 1805, 1941, 1943 | [One paused split server of two cut the vote short](1805-a-paused-split-server-cut-the-vote-short.md) | mended |
| 1820 | [A paused device that was revoked forgot nothing](1820-a-paused-device-that-was-revoked-forgot-nothing.md) | mended |
| 1821 | [forget --all left the lines of a file that was away](1821-forget-all-left-the-lines-of-a-file-that-was-away.md) | mended |
| 1822 | [Three kinds of edit to a rule for secrets were not seen](1822-three-kinds-of-edit-to-a-rule-for-secrets-were-not-seen.md) | mended |
| 1823 | [An old SQLite gave a traceback](1823-an-old-sqlite-gave-a-traceback.md) | mended |
| 1824 | [A missing inbox kept a device out of its round](1824-a-missing-inbox-kept-a-device-out-of-its-round.md) | mended |
| 1825 | [SIGTERM waited for the whole of one large inbox file](1825-sigterm-waited-for-one-large-inbox-file.md) | mended |
| 1826 | [An edit and another `--field` together had a whole file acknowledged again](1826-an-edit-and-other-fields-had-a-file-acknowledged-again.md) | mended |
| 1840 | [On a full disk, `revoke` said that it was done, and was not](1840-revoke-said-done-and-was-not.md) | mended |
| 1841 | [On a full disk, `rollback --descendants withdraw` said that it was done, and left the bad release](1841-rollback-said-done-and-was-not.md) | mended |
| 1842 | [A restore straight after an upgrade moved `adapter` to a former task](1842-a-restore-after-an-upgrade-moved-the-link.md) | mended |
| 1843 | [A clone with an empty node in its second group deleted the original's blobs](1843-a-clones-empty-node-swept-the-bucket.md) | mended |
| 1844 | [Rehearsal brought back a night that was replayed and then rolled back](1844-rehearsal-brought-back-a-replayed-night.md) | mended |
| 1845 | [A vote on one night ended an objection that had taken several](1845-one-nights-vote-ended-an-objection.md) | mended |
| 1846 | [`leave-out` trained the old answers of a twin into which the changed task was retired](1846-leave-out-trained-the-heirs-old-answers.md) | mended |
| 1847 | [The runbook's cure for a full disk freed too little](1847-the-cure-for-a-full-disk-freed-too-little.md) | mended |
| 1848 | [Small faults on a full or damaged disk](1848-small-faults-on-a-full-or-damaged-disk.md) | mended |
| 1849 | [A slow device that falls silent holds its lane for one step](1849-a-silent-slow-device-holds-its-lane.md) | a limit |
| 1870 | [A stored centre's noise has its own task refused](1870-a-stored-centres-noise-refuses-its-own-task.md) | mended |
| 1890 | [An emulated device paid for an import out of its allowance](1890-an-emulated-device-paid-for-an-import-out-of-its-allowance.md) | mended |
| 1900 | [Honest repeats fitted the ends of deleted files](1900-honest-repeats-fitted-the-ends-of-deleted-files.md) | mended |
| 1901 | [A new day under a rotated name is unsure if the file that was read has gone](1901-a-new-day-under-a-rotated-name-is-unsure.md) | mended |
| 1902 | [A corrected file that is rotated on is acknowledged again](1902-a-corrected-file-that-is-rotated-on-is-acknowledged-again.md) | mended |
| 1903 | [Rotated files were parked for ever after a wipe and another `--field`](1903-rotated-files-were-parked-for-ever.md) | mended |
| 1904 | [An id by `--field` left honest repeats unsure on every night](1904-an-id-field-left-repeats-unsure-every-night.md) | mended |
| 1905 | [One equal line hid the loss of an untrained file](1905-one-equal-line-hid-the-loss-of-a-file.md) | mended |
| 1906 | [An inbox file that came again with other bytes had its cut-off leg taught twice](1906-an-inbox-file-with-other-bytes-had-its-cut-off-leg-taught-twice.md) | mended |
| 1907 | [A device would not start while its inbox was missing](1907-a-device-would-not-start-while-its-inbox-was-missing.md) | mended |
| 1920 | [After a restore, a device that had no note of its task left `adapter` on the former one](1920-a-restore-left-the-link-on-the-former-task.md) | mended |
| 1921 | [`leave-out --same-task` trained a twin's old answers from nights on which the task had no work](1921-leave-out-missed-a-twins-night.md) | mended |
| 1922 | [A name that a full disk had cut short revoked another device](1922-a-cut-off-name-revoked-another-device.md) | mended |
| 1942 | [A night was released while its victims were still voting](1942-a-split-server-out-of-devices-reach-cuts-the-vote-short.md) | mended |
| 1981 | [A server's second loss cut the vote short](1981-a-servers-second-loss-cut-the-vote-short.md) | mended |
| 1982 | [With logrotate, an id by `--field` still left repeats unsure on every night](1982-an-id-field-left-rotated-repeats-unsure-every-night.md) | mended |
| 1983 | [An untrained earlier state made every line of a file common](1983-an-untrained-earlier-state-made-every-line-common.md) | mended |
| 2000 | [An answer that its line rejected or corrected was learnt](2000-a-rejected-answer-was-learnt.md) | mended |
| 2001 | [An answer was trained after a prompt that is never served](2001-an-answer-was-trained-after-a-prompt-that-is-never-served.md) | mended |
| 2002 | [An untrained end token gave a release that never stops](2002-an-untrained-end-token-gave-a-release-that-never-stops.md) | mended |
| 2003 | [A turn that was marked as not to be trained was trained](2003-a-turn-marked-not-trainable-was-trained.md) | mended |
| 2004 | [A template cut an answer's reasoning in silence](2004-a-template-cut-reasoning-in-silence.md) | mended |
| 2005 | [Turns that were saved as text were trained with their brackets](2005-turns-saved-as-text-were-trained-as-text.md) | mended |
| 2006 | [Arrow's padding of nulls was trained as arguments](2006-arrows-nulls-were-trained-as-arguments.md) | mended |
| 2007 | [One tool outside a list was lost](2007-one-tool-outside-a-list-was-lost.md) | mended |
| 2008 | [An empty list of calls had every conversation skipped](2008-an-empty-list-of-calls-skipped-every-conversation.md) | mended |
| 2009 | [A silent Hub hung a command, though the model was cached](2009-a-silent-hub-hung-a-command.md) | mended |
| 2010 | [A bucket without bulk deletion was never swept, and nothing said so](2010-a-bucket-without-bulk-deletion-was-never-swept.md) | mended |
| 2011 | [A long listing of a bucket made every store node look unwell](2011-a-long-listing-made-every-store-node-unwell.md) | mended |
| 2012, 2013 | [Weak and large devices were refused as `too_late`](2012-weak-and-large-devices-were-refused-as-too-late.md) | mended |
| 2014 | [Progress let an application delete examples that were not trained](2014-progress-let-untrained-examples-be-deleted.md) | mended |
| 2015 | [A change of the cut alone deleted every adapter](2015-a-new-cut-deleted-every-adapter.md) | mended |
| 2016 | [A sound night was withheld, by a message whose figures disagreed](2016-a-sound-night-was-withheld-by-figures-that-disagreed.md) | mended |
| 2017 | [A box on a fast link got the scanner's light plan](2017-a-box-on-a-fast-link-got-the-light-plan.md) | mended |
| 2018 | [A large fleet's labelling tasks were mixed on its first night](2018-a-large-fleets-tasks-were-mixed.md) | mended in part |
| 2019 | [Three late devices were each refused for want of the others](2019-a-refusal-for-want-of-company-was-final.md) | mended |
| 2100 | [A wiped voter with nothing left to train never said that it had no vote](2100-a-wiped-voter-never-said-that-it-had-no-vote.md) | mended |
| 2101 | [Wrong labels on a task that was hardly learnt were released](2101-wrong-labels-on-a-hardly-learnt-task-were-released.md) | mended |
| 2120 | [An undeclared labelling task passes for a declared one](2120-an-undeclared-labelling-task-passes-for-a-declared-one.md) | mended |
| 2140 | [A depot's device with no name of its own trains its files again](2140-a-depots-device-with-no-name-trains-its-files-again.md) | mended |
| 2150 | [Lines that differ only in their feedback are taken for equal](2150-lines-that-differ-only-in-feedback-are-equal.md) | mended |
| 2170 | [Slow devices' own labels are learnt poorly in a large cluster](2170-slow-devices-own-labels-are-learnt-poorly.md) | mended |
| 2210 | [A step waited for the gradient of a leg that had ended](2210-a-step-waited-for-a-leg-that-had-ended.md) | mended |
| 2260 | [A copy that was read beside a longer one was trained twice](2260-a-copy-beside-a-longer-one-was-trained-twice.md) | mended |
| 2171 | [One early caller fixed a first night's allowance](2171-one-early-caller-fixed-the-allowance.md) | mended, with a limit |
| 2172 | [The emulator waited three minutes for slow devices' downloads](2172-the-emulator-waited-for-slow-downloads.md) | mended |
| 2200 | [A parted clone trained again the lines that it shared with its original](2200-a-parted-clone-trained-shared-lines-again.md) | mended |
| 2270 | [llama.cpp wrote nonsense where a model's activations overflow float16](2270-llama-cpp-wrote-nonsense-where-activations-overflow.md) | mended |
| 2271 | [The lab's judge left out Gemma 2's cap on logits](2271-the-labs-judge-left-out-gemma-2s-cap.md) | mended |
| 2300 | [A very slow device starved beside silent legs](2300-a-very-slow-device-starved-beside-silent-legs.md) | mended |
| 2301 | [A device whose link had stalled was never timed again](2301-a-device-whose-link-stalled-was-never-timed-again.md) | mended |
| 2302 | [The least slow device spent the whole budget](2302-the-least-slow-device-spent-the-whole-budget.md) | mended |
| 2303 | [A replay was counted short, and the audit called that a breach](2303-a-replay-was-counted-short.md) | mended |
| 2304 | [Slow devices set the pace of every step](2304-slow-devices-set-the-pace-of-every-step.md) | mended |
| 2360 | [At the usual cut, an LFM2 device sent a fixed code for each three tokens](2360-lfm2-sent-a-fixed-code-for-three-tokens.md) | mended |
| 2370 | [A GPU whose driver was slow to start never began](2370-a-gpu-whose-driver-was-slow-never-began.md) | mended |
| 2380 | [A short window cut the vote off, and most voters were turned away](2380-a-short-window-cut-the-vote-off.md) | mended |
| 2390 | [Aggregators ended 29 times in a large night, and nobody could say why](2390-aggregators-ended-unasked.md) | mended |
| 2450 | [`ask` ignored the device's memory](2450-ask-ignored-the-devices-memory.md) | mended |
| 2470 | [A pair of store nodes never gave way to all three](2470-a-pair-never-gave-way-to-all-three.md) | mended |
| 2410 | [A census of under forty callers was not checked](2410-a-census-of-under-forty-callers-was-not-checked.md) | mended |
| 2411 | [A declared task leaves the census unchecked](2411-a-declared-task-leaves-the-census-unchecked.md) | open |
