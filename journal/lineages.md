# Lineages: making `revoke` and `rollback` final

A rollback's reach into other clusters has been removed: see [the release gate](release-gate.md).

**The problem.** A device trained on false answers and held its update until the round had closed. The operator revoked it and
rolled back, as the runbook said. When the next round opened, the carried update was merged alone, at full weight. Both commands
had changed the present, and neither had looked at what was still on its way.

| Option | Why not, or why |
| --- | --- |
| Delete the waiting updates | An acknowledged update would be in no version, and the audit could not tell that from a loss. |
| Mark them, and let the owner name them in its next version with a weight of zero | The defence would rest on the aggregator, and a cluster that trains no more would never account for them. |
| **The command's own record makes the version that names them, with a weight of zero** | Chosen. It is all in the rules, takes effect at one place in the log, and promise 1 reads as before. |

A version now has a `lineage`, so that anything which works from a version can tell by one comparison that it must start again.
It is the number of the record that began it, not a count: a count would be used twice after a restore.

**What is muted.** A rollback mutes every waiting update, since each is what would have been discarded had it been merged a
second sooner. A revocation mutes only updates that hold the device's work. Muting honest ones as well would lose acknowledged
examples, which their applications may already have deleted, and would buy nothing: they are exactly as tainted as the versions
just before them, which stay unless the operator rolls back. Legs in flight cost only time, so all of a cluster's are void.

**Descendants.** A cluster founded from a poisoned version holds the poison and may have no clean version of its own. So a
rollback takes with it every cluster that began from a version which it discards, and works on a cluster that has ended.

## The deposed aggregator that went on merging

After a partition, an aggregator proposed 46 versions that the ledger rejected. Its owner task had been cancelled, once. The
first suspect was the NATS client, which does swallow cancellations, but only where our calls never wait. The cause was
`asyncio.wait_for` in Python 3.11, which returns normally if it is cancelled in the turn in which its wait ends. That is
no rare coincidence here: the owner waits for the ledger to change, and the change is what deposes it. A test that cancels 0 to 4
turns after a record lost the cancellation at 1, 2 and 3. The ledger now uses `asyncio.timeout`, and an owner also reads
its term on each pass, so that stopping no longer rests on one signal.

## Places at an aggregator

120 revoked certificates that called and sent nothing held all 96 places, and an honest update was not saved in 70 s. They
are now refused before they take one (saved in 0.1 s). Before it is revoked, a depot may hold three quarters of the places
that the others leave, and three quarters of the readers. A fixed small quota would have throttled the common fleet that has
one depot; this costs it 24 places in a queue, and no slots.
