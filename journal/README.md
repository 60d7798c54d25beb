# The journal

Each entry is one decision: the problem, the options that were tried with their numbers, and the wrong guesses.
Entries keep the names and paths of their time: commits `a71294b` and `884da76` changed many. The benchmarks
`control_plane`, `callers`, `stand_ins` and `merge` are in commit `1f8bcc2`.

## Keeping the promises

- [One log](one-log.md): why the ledger is a single log that every reader judges, and not a key for each fact.
- [An identity for each example](example-identity.md): a queue, and exact rules for files, in place of [knowing examples by their content](examples-by-content.md).
- [One name has one state folder](one-name-one-folder.md): how a clone stays refused while an old disk goes on, and what a serial replaced.
- [Replaying a leg that was cut off](replays.md): the ledger knows how many examples a replica has, and the device which.
- [Versions of the rules](rules-versions.md): how releases are kept apart, and the upgrade that was removed.
- [Upgrades](upgrades.md): a frozen release replays its own log, and how three machines change stores without a channel between them.
- [How far back a rebase trains](how-far-back-a-rebase-trains.md): one round that the operator gives, in place of inferring when answers changed.
- [The link is a record](the-link-is-a-record.md): a device's `adapter` is in the ledger, and is never lent to an unconfirmed cluster.
- [The store's gate](store-gate.md): what an old or empty disk does to NATS, and how a node was held back while NATS kept the log.
- [The log in segments of our own](log-segments.md): why NATS only orders it, and what that made of the gate.
- [A model of the store's recovery](recovery-model.md): a seeded search of crashes and bad disks, and the lineage that it led to.
- [Blobs as files](blobs-as-files.md): a folder, three copies with no consensus, or a bucket; and slow links between servers.
- [Updates in batches](updates-in-batches.md): what an update costs an aggregator and the store, and why 200,000 lists jammed the store.
- [Outside services](outside-services.md): a silent Hub, and buckets that list slowly or cannot delete.
- [Versions by a budget](versions-by-a-budget.md): bytes against the time that devices wait for receipts.
- [A light owner](a-light-owner.md): holders encode versions; the start and end of a night; a pilot's memory.
- [The store's client](store-client.md): reading by number, and when to send again.
- [A slow disk](slow-disk.md): why a store node that led on one restarted itself, while NATS kept the log.
- [A split server that its owner cannot reach](cut-off-servers.md): why it held devices for 15 s, and what still takes over 10.
- [Failures at the peak](failures-at-the-peak.md): each role killed, paused and cut off on SmolLM2, and the six causes of stalls over 10 s.
- [The audit](audit.md): where its evidence comes from, and how it was made to fail.
- [Injecting faults](injecting-faults.md): from outside the product, without root.
- [Bugs](bugs/README.md): one short file for each, mended or open.
- [The faults that were known](known-faults.md): what became of each, and of the tests that had been loosened.
- [Faults](faults.md): an independent check of the promises, and what it found.
- [The promise check](promise-check.md): two lists and two harnesses become one, and its runs. Before that: [runs](promise-runs.md) and [results](promise-results.md).
- [Sums carry their passes](sums-carry-their-passes.md): why a step's content is decided by the sums, and not by heartbeats.
- [The right adapter](the-right-adapter.md): findings, orders and withdrawals as facts about one set of weights.
- [A standing backlog](standing-backlog.md): how an overloaded aggregator keeps its capacity.
- [Checking the fixes of 0.3.0](checks-of-0.3.0.md): the runs, the costs, the tests that changed, and the leads.
- [A second reading](second-reading.md): where that check had become looser, and an upgrade tried by the manual alone.

## For users

- [A whole model for those who cannot load an adapter](merged-exports.md): merging in place, a wrong guess about rounding, and the base model's GGUF file on devices.
- [From a model's name to an answer on a device](answers-on-the-device.md): the Hub, GGUF, a slow `ask`, and what soft caps do to the split.
- [A record of each night, and a higher rank](records.md): who knows a night's settings, and why old versions keep their rank.

## Learning

- [No step is one device's](company.md): a quorum and rehearsal in place of cautious steps.
- [A night's last steps](a-nights-last-steps.md): why a version could lack a late lesson, or be spoilt by its last merge.
- [What no server can tell](what-no-server-can-tell.md): why shifts, late thieves and many liars remain limits.
- [Latecomers, and the roll call](latecomers.md): outweighing late thieves by rehearsal, an allowance from recorded facts, and a night's idle waits.
- [Pacing by real passes](pacing-by-real-passes.md): weak and large devices finish, late ones that make a quorum train, and what slow ones teach.
- [Versions without the optimizer](versions-without-the-optimizer.md): half of the bytes, and what a failover costs.
- [One recipe](one-recipe.md): one replica's optimizer, a published mean, how hard a pass pulls, and what the devices' layers earn.
- [A cluster trains as one](one-replica.md): the third design. Who holds the weights, a tree beside Gloo, lost passes, and one device's pull.
- [Feeding the engines](feeding-the-engines.md): CPU time for each token at 1B sizes, trays, and a night of replaying devices.
- [One worker for each machine](one-worker.md): the fourth design. Its options, first runs and gaps.
- [A night with one worker](a-nights-time.md): why the engines were half idle, and what each change gained.
- [The full night](full-night.md): steps that ran too hot, why more servers learn less, and 1,000 machines.
- [Devices share the server half](shared-server-half.md): why a wide fleet learnt so little, the second design, and its recipe.
- [A light plan](light-plan.md): four bits and few backward passes for weak devices, and how that nearly ruined a real model.
- [The first recipe](learning.md): what was tuned on small fleets, before the server half was shared.
- [The merge](merging.md): summing thousands of updates exactly, in flat memory.
- [Cycles](cycles.md): how many legs to seat, and whether they end together.
- [Slow nights](slow-nights.md): why real links cost learning, and four cures.
- [The fingerprint](fingerprint.md): which gradient tells tasks apart through noise that hides a word.
- [Founding a cluster](founding.md): fingerprints propose one, and devices' labels tell a depot from a task.
- [A census before the first clusters](census.md), and loss once there are adapters. Then [odds for each centre](evidence.md), and [a noised vote](voting.md) for a few examples. [Tasks with the same lengths](like-tasks.md) shared until the model's dominant axis was taken out. [Sorted files and short runs](awkward-queues.md) are placed by their exact tokens. [Side clusters and sharpening](small-fleets.md) gave way to [declared tasks in small fleets](declared-tasks.md), and to [a checked census](checked-census.md) in large ones. [A declared task keeps its answers](declared-answers.md), so that other labels wait.
- [Uniting clusters](clustering.md), now removed: fingerprints parted devices, and losses united them.
- [Scoring](scoring.md): the first measure, gain.
- [Poisons](poisons.md): what 5% of hostile devices cost.
- [Data efficiency](data-efficiency.md): tasks that are not solved, and references that are hard to beat.
- [The small model](small-model.md): its text and its training.
- [More families](families.md): Granite, Phi-4-mini, Ministral 3 and OLMo 3 with no change to a kernel, why Gemma 4 is refused, and a night beside PEFT.
- [A real model](real-model.md): what broke with SmolLM2, and what the codec costs there.

## Speed and scale

- [Where a night's time goes](where-the-time-goes.md): 40,000 devices, and SmolLM2 on one machine, by phase and against their limits.
- [Passes that fit a deadline](fitted-passes.md): how a device finds its size, a first leg that outlasted the night, and more passes for those with more work.
- [One lane](one-lane.md): slow devices' passes in the same sum as the others', a budget for their waits, a quota for steps, and what that costs quick devices.
- [The pilot after one lane](the-pilot-after-one-lane.md): 400 devices on a quiet machine, where the new step is slower than the old, and where its time goes.
- [Engines that pull](pulling.md): useful time from 70 to 98% at 1B sizes, a cheaper head, memory for 20,000 legs, and why one task and the pilot miss their aims.
- [A budget for slow devices' waits](a-budget-for-waits.md): how they delay the others by a tenth at most, what each rule is for, and their own labels.
- [Legs take turns](legs-take-turns.md): half of a cluster in each step, why the pilot still misses its aim, and orders that name only what has changed.
- [One trip or two](one-trip-or-two.md): why the loss stays on the device, and how the waits are to go.
- [Sixteen tokens](sixteen-tokens.md): a prediction in 64 bytes, its cost in loss, and what it asks of engines and devices.
- [Cores that share a product](shared-products.md): where it gains and where it lost, the roofs of a core, and the nights beside 0.3.0 and Flower.
- [The optimizer's step](the-optimizers-step.md): roots without eigenvectors, and what is left of a product's fixed cost.
- [An engine with few rows a step](small-passes.md): weights prepared once, and no gradient formed apart.
- [One engine against its roofline](engine-roofline.md): AVX2 in chains of 16 bits, an even optimizer, and what is left.
- [Admission](admission.md): servers say how much they want, and nothing is forecast.
- [The first night](first-night.md): the figures that later versions are measured against.
- [Flower](flower-baseline.md): the peer at its best.
- [Against Flower](against-flower.md): 1.8 times its speed, where we wanted two.
- [The step](the-step.md): from numpy to fused kernels.
- [bfloat16](bfloat16.md): narrower products, huge pages, and what they cost in quality.
- [Whole numbers](whole-numbers.md): narrow products for processors that have only AVX2.
- [One fast path](one-fast-path.md): int8 primitives for every model, against PyTorch and Flower; shared text.
- [Mixers](mixers.md): LFM2 and Qwen 3.5, a chunked delta rule that passes no state between examples, and Intel's matrix unit.
- [Fine products](fine-products.md): why int8 put a random Qwen 3.5's gradient far off, and what twice the bits cost.
- [Around the step](around-the-step.md): Python, the allocator and handshakes, and a whole night's speed.
- [Real size](real-size.md): a scanner's memory and bytes at 1B, int4, and why steps do not overlap.
- [Many passes in one product](many-passes.md): small passes at the cost of full ones, each scaled apart; folding the factors.
- [The GPU](gpu.md): an engine for many passes at once, tested on a CPU; what its host can feed it.
- [The GPU on the worker](gpu-on-the-worker.md): cores beside it, larger products, FP8, and a new engine that has not run on one.
- [Ready for a GPU](ready-for-a-gpu.md): a gate on loss that chance cannot move, rehearsed faults, evaluation sets at 1B, and the plan for the kernels.
- [Codecs](codecs.md): how few bits a tensor can travel in.
- [Transport](transport.md): why a device speaks gRPC without grpcio.
- [Company networks](company-networks.md): proxies, what `h2` costs, and the byte cap's reserve.
- [Answering devices without grpcio](answering-calls.md): a third of the cost for a small call, no gain in a night, and so removed.
- [One host for eight GPUs](one-host-for-eight.md): split servers take that server up again and save a third; each role's cost for a token, and what eight GPUs would need.
- [Emulated devices](emulated-devices.md): what one costs, and how it is held to its memory.
- [Many machines](many-machines.md): one emulation across them, with no remote shell.
- [Eight machines](eight-machines.md): why a replica over them keeps only 58% for each core, and the store under power cuts.
- [Large fleets](large-fleets.md): what broke at 32,000 and 40,000 devices.
- [100,000 devices](hundred-thousand.md): what grows with the fleet, a crowd taken for latecomers, and a night whose aggregators jammed.
- [Scaling](scaling.md): four causes of one tail, and an owner that fell behind.
- [One cut for the fleet](choosing-the-cut.md): why devices do not each have their own, and how `plan` chooses it.
- [Predicting a night](plan.md): two fitted models of a night, four plain limits, and a likely length with its checks.
- [A cheap device](cheap-devices.md): a coordinator's roofline, a flood's collapse, and how often waiting devices call.
- [Getting votes through](getting-votes-through.md): a queue at the split server, and what 24 tasks on a real model need.
- [A flood](flood-benchmark.md): twelve thousand devices in one second.
- [A year](a-year.md): trimming the ledger, where its old records go, and ten times the fleet.
- [A thousand servers, and 400,000 devices](tenfold.md): a tree whose edges stay put, and what gives out first.
- [The control plane](control-plane.md): check-ins, heartbeats and merges at the size of a fleet.

## Security and operation

- [Real data on a scanner](real-data.md): chat templates without marks, long examples, and a tokenizer that doubled the memory.
- [Training on the tokens that are served](served-tokens.md): a prompt for each turn under 222 templates, branches of one example, and end tokens that a frozen head cannot learn.
- [Data that trained wrongly](data-read-rightly.md): which lines and files are read, and which are refused.
- [Reading every field](reading-every-field.md): which fields may be passed over, digests that stay, a pair's start token, and 1,024 tokens.
- [Accounting for every field](accounting-for-fields.md): lines that wait, an identity apart from a meaning, and files as tools save them.
- [Learning from feedback](learning-from-feedback.md): why thumbs-up and corrections are imitated, and nothing is unlearnt.
- [Evaluation sets](evaluation-sets.md): marking on split servers, and a rule for a collapsed label that holds no sound night.
- [Enrolment and keys](enrolment-and-keys.md): who holds which key, and how a device gets in.
- [Hostile devices](hostile-devices.md): what one can do to the servers.
- [Lineages](lineages.md): poison that outlived a rollback, a deposed aggregator, and squatters.
- [Thieves and seams](seams.md): a tail that wrecked an adapter, squatters, and mishaps in pairs.
- [Closing a round](closing-a-round.md): why silence never closes one.
- [Signs of life](signs-of-life.md): how a device leaves a silent, crowded or cut-off server.
- [Outages and clocks](outages-and-clocks.md): two ways in which a round closed with hours left.
- [The morning](the-morning.md): held-back examples, which nights are held, and an honest forecast.
- [The release gate](release-gate.md): one vote for each device, a changed answer told from shuffled labels, and fetching.
- [Two decisions](two-decisions.md): a cluster's verdict and a device's choice, in place of guests, heirs, witnesses and stand-ins.
- [Limits of the verdict](limits-of-the-verdict.md): the remedies that were tried, and the one that was kept.
- [Silence is not consent](silence-is-not-consent.md): voters' tickets in place of guesses at who is slow, and what releases more sound nights.
- [A verdict counts right answers](right-answers.md): why a loss misses wrong labels on a task that is hardly learnt, and how the same losses show them.
- [One order of waits](order-of-waits.md): who may wait for whom, so that no wait is a cycle.
- [Histories that look alike](look-alike-histories.md): what a device cannot tell about its examples.
- [Stored centres](stored-centres.md): clusters' centres in the ledger, with no device's fingerprint.
- [Later checks of 0.3.0](later-checks-of-0.3.0.md): the runs, the costs, the changed tests, and the leads that are left.
- [Padding](padding.md): how much weight a device can gain by made-up work.
- [A list of lines](list-of-lines.md): what replaced the bookmark, and the one question about repeats.
- [Leakage](leakage.md): what a curious split server can rebuild.
- [Differential privacy](differential-privacy.md): closing every way from an example to the weights, and learning through the noise.
- [Planted secrets](planted-secrets.md): phone numbers that an adapter gives back, and replacing them on the device.
- [Which long numbers are secrets](numbering-plans.md): what regions spare, and when the operator is asked.
- [Held-back examples keep their text](held-back-text.md): running the rules at each use, in place of hashing a function's code.
- [Operating](operating.md): restarts, restores and monitors.
- [One address and the pool](one-address-and-the-pool.md): routing by TLS name, a proxy that hangs, lent servers with no registry, and a new base model.
- [Asking through the servers](asking-through-the-servers.md): a trip for each token, and how several tasks share a product.
- [The console](console.md): one way to draw, for the report and the dashboard.
- [Seeing a night](seeing-a-night.md): who answers `status`, what the report measures, and a map that was made up.
- [The figures of this release](figures.md): each target as met, missed or not measured, and every run.
- [The headline figures before 0.1.0](figures-before-0.1.0.md): each with its aim, its commit and its raw results.
- [The house](house.md): the product's lines and constants before and after the third design.
- [Libraries](libraries.md): HTTP/2, charts and the supervisor, each measured beside the libraries that could replace it.
- [Leads on recovery](leads-on-recovery.md): those that were mended, and those ruled out.
- [Third checks of 0.3.0](third-checks-of-0.3.0.md): the known bugs, the ten runs again, and what is left.
- [Two breaches that were the check's](two-false-breaches.md): a wait for latecomers, and a task with no work left.
- [A night of 3,000 devices](three-thousand.md), with starved aggregators and faults.
- [Last checks of 0.3.0](last-checks-of-0.3.0.md): a promise check, what the fixes cost on SmolLM2, and what was tried.
- [Fifth checks of 0.3.0](fifth-checks-of-0.3.0.md): that release's last promise check, and what is open, untested and suspected.
- [First checks of 0.4.0](first-checks-of-0.4.0.md): a promise check, trials by the manual, the tests that check less, and what was not tried.
- [Checks of the work on scale](checks-at-scale.md): the newest promise check, a census that went unchecked, and the tests that check less.
- [Checks of the new step](checks-of-the-new-step.md): three ways in which a device was kept out of its steps, and what one lane costs quick devices.
- [Tests that fail now and then](unsteady-tests.md): looking at the margins of passing tests, what that found, and what is still untraced.
- [The 45 contradictions of 0.2.0](contradictions.md): which were mended in the product, which in words, and which stay.
