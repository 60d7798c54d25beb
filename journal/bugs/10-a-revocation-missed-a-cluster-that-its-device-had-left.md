# 10. A revocation missed a cluster that its device had left

**Showed.** A device of two tasks was revoked, and the first task's replica went on with its passes in the momentum.

**Found by.** The review of `850ef65`.

**Cause.** Only the device's present cluster began a new lineage.

**Fix.** Pull is kept for each cluster, and each cluster that the device has trained in the round begins a new lineage, which drops the momentum of both optimizers. So does one that has merged its carried update, which the first fix missed.
What is in published versions stays until a `rollback`, as the threat model says, and `revoke` and `status --update` now say so too. The latter had said that a muted update moves no adapter.

**Test.** `tests/ledger/test_lineage.py`, `tests/aggregator/test_revoked_lead.py`.

**Cost.** The other devices' momentum goes too, and they take their passes since the last version again.

**A limit.** The new lineage keeps the lead, which holds up to three quarters of the latest steps, the revoked device's among them.

Dropping the lead was tried in simulated nights of 16 devices, in which the revoked device taught a label of its own and an honest one taught two. If both had taught theirs for 17 steps, the planted label stayed whatever was done (a loss of 0.04 or less),
and the honest ones' mean loss rose from 0.36 to 0.49. If they had for only the last three, the planted one's rose from 4.4 to 4.8 and the honest ones' from 4.8 to 6.3, in each of four seeds. So it takes more from the others than from the thief.
Putting the whole lead into the mean at the revocation would pass the test, and only lets the same passes in sooner.

**No fix.** A step is a function of the sum of many devices' gradients, and not a linear one, and each later gradient was taken at weights that hold it. So one device's share of the lead is not defined, short of training again without it,
and the other devices' applications may have deleted those examples. Whatever takes its passes out takes acknowledged passes of others with them. `rollback` does that, and counts them.

Storing each device's gradients would not help: the others' would have to be taken again at other weights, which needs their examples (promise 5). So any design keeps the passes, or drops acknowledged work of others (R5). The operator chooses.
The expected failure asked for a lead of zero, which only those two non-fixes give. Its successor checks, bit for bit, that a revocation changes neither weights nor lead, and that a rollback leaves nothing of the device in either.
