# 10. A revocation missed a cluster that its device had left

**Showed.** A device of two tasks was revoked, and the first task's replica went on with its passes in the momentum.

**Cause.** Only the device's present cluster began a new lineage.

**Fix.** Pull is kept for each cluster, and each cluster that the device has trained in the round begins a new lineage. What is in published versions stays until a `rollback`, as the threat model says.

**Test.** `tests/ledger/test_lineage.py`.

**Cost.** Legs in flight in those clusters are trained again.

**Open.** The new lineage drops the momentum and keeps the lead, which holds up to three quarters of the latest steps, the revoked device's among them. It is one sum, so dropping it would take
other devices' acknowledged work out of the adapter, which is worse. `tests/aggregator/test_revoked_lead.py` shows it.
