# An audit that can fail

**The problem.** A check that always says "held" is worth nothing, and a correct system cannot show that its check works.
So most of the effort went into making the checks fail.

## Where the evidence comes from

The log holds proposals, and only the rules know which were accepted. There were two ways to get `ledger.jsonl`: write the
rules a second time, or replay the real ones and record what they did. I chose the second, and did not build the first: a
second copy by the same hands has the same mistakes, and drifts. Independence comes from elsewhere. The export reads updates
and versions off the state after each record, so a broken rule writes down its own crime. The checks then know nothing of the
rules, and compare that file with what devices and split servers wrote.

## Ids are not enough

An aggregator that sums an update twice and names it once has a perfect ledger. So every merge is redone on 64-value linear
probes, and the exported adapters are probed from their files, which ties the chain to something that no server reported.

Measured on two nights of 200 devices (73 merges, 958 updates, two faults, some devices misbehaving): the worst error in a sum
was 1.5% of its tolerance, and the smallest update was 17 times its tolerance. Any one update lost or doubled would have shown.

Two holes turned up on reading the identities. The aggregator states its own tolerance, so the audit now counts updates
that are too small for that tolerance to expose. And the residual is defined as target minus version, so *any* version
satisfies the identity with the right residual. The audit now bounds the residual by the share that recompression says it
dropped, times 4; the worst real ratio was 1.0.

## Searching the traffic

The first plan was a capture file for each device, searched afterwards. That is about 0.5 GB for 300 devices with 200 examples,
and terabytes for a full night (projected). So requests are searched as they stream by. Sixteen canaries make 336 patterns, and
one Aho-Corasick automaton finds them all at 375 MB/s on one core (measured). A canary's first and last tokens are left out,
because they merge with the text around them. Patterns under 8 bytes are left out too: tensors would hold them by chance.

## Breaking things on purpose

- Seven broken systems run as real processes (`tests/audit/sabotage`), at least one for each promise. Each must break exactly
  the promises expected. A sound system on the same workload must pass with every count above zero.
- One of them once "got past" the audit. It had never been installed: a private method that it patched had been renamed, and
  Python ignores errors in `sitecustomize`. A sabotage that does not fit now stops the process.
- Thirty-three single falsehoods are planted in a scripted run, to reach the checks that those seven do not.

## The property test was weaker than it looked

A Hypothesis state machine proposes records from stale states, late and repeatedly. It reproduced one hole, first seen by
reading: an update with zero steps made the version that held it divide by zero, in every replica and at every replay. Split
servers refuse such a leg, but a rule must never be able to raise, so it was mended there too.

Then I removed or bent 14 of the rules' guards, one at a time. **The first version of the test missed four**, the fence against
a deposed aggregator among them. Random moves almost never line up a merge, a rival and a late landing. A move that pauses an
aggregator in mid-merge, and devices whose disk is ahead of the ledger, caught those four, but the shift in the random stream
lost another: two live legs for one device. Handing in every unanswered leg at the end caught that. Now all 14 fail.

## Size

On a scripted night of 40,000 devices and 520,000 lines, the audit took 17 s and 570 MB, and the report 17 s and 560 MB, each
on one core (measured once). Histories are read one device at a time.

With one replica for each cluster, a made-up night of 40,000 devices, 120 million examples and 12 million steps took 7 s to audit
and 16 s to report, in 645 MB (`benchmarks/robustness/large_audit.py`, measured once on a busy machine).

## A real deployment

The checks were written for a whole ledger and whole histories. A real store keeps only its latest rounds, an archive can have
gaps, a live ledger is unfinished, and a history is not synced. Each of those looked like a breach.

I first meant to teach every check about missing records. One rule does it for all of them: legs, updates and versions are
numbered by the record that made them, an archive's file names say which numbers it holds, and a breach that names a number
in a gap is "not checked". A test cuts a sound ledger at every record, at its head, its tail and its middle. It found the case
that I had missed: a leg that begins before a gap and is saved inside it.

For lost lines I thought of marking each start of a device in its history, so that a hole could be told from a lie. That fails
when the mark is lost too. So a line that is absent proves nothing, unless the emulator knows that the machine never failed. The
price is that a real audit cannot show that the ledger invented an update. What a device did write is checked as strictly as before.

## The checks in detail

| Promise | What is checked |
| --- | --- |
| 1 | Each acknowledged update was saved once, as it was sent, and is in exactly one version of its cluster. So is each replica's update, and those that hold a leg's steps were saved before it, each step once: they are its device's first batches, in order. A revocation or a rollback mutes all the work that it should, and a revocation no other. No replica that a revoked device has trained goes on. A hold or a rollback counts exactly the examples that it sets aside. No two updates of a device cover the same example. No saved leg weighs under a hundredth, no device passes [its allowance](../docs/learning.md#the-allowance), and none loses leg after leg all night. Each merge's sum is redone on linear probes, and its step followed to the exported adapters. That step is as long as its updates are worth. A quarter or more of a replica's steps is in the version that names them, and no later replica drops the rest. No rehearsal is acknowledged, and each step has its quorum. |
| 2 | Each cluster's versions rise. So do those handed to each device, across moves, nights and restarts. What a device fetches to use was released, and is no older than what it has trained on or has fetched of that cluster. No ticket is older than what it has fetched. No held weights are released, unless by hand. |
| 3 | The stamps on the gradients that a device applied are its ticket's leg and version, with steps 0, 1, 2..., of which none is skipped. The server logged the same version, and no fewer steps. The ledger has each gradient in the very step of the replica that made its prediction. A step that others overtook is a slow replica's, of bounded age. Each old tensor that the emulator sent again was refused. |
| 4 | Each update that was sent got an answer, always the same one, and the ledger agrees with it. One saved after its round closed was called carried, and a later round merged it. |
| 5 | Each request, before encryption, has only the protocol's fields. No canary is in a request, or in a server's files, as text (UTF-8, UTF-16, escaped, hexadecimal, base64) or as token ids (16, 32 or 64 bits, floats, varints, decimal). |

What cannot be known is "not checked", and never a breach: work that began in records that were trimmed, an update whose version
is yet to come, what a restore undid, a file that cannot be read, and a line that a history lacks, since a full or an old disk may have taken it.
A history is synced line by line, and `fleettune up` syncs its split servers' logs each second, so a power cut takes little of either.
