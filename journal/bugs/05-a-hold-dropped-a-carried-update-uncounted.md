# 05. A hold dropped a carried update, and did not count it

**Showed.** 170 examples that were carried past the close of a held night had 0.15% of their effect. They were neither trained again nor counted as set aside, and `status --update` called them merged.

**Found by.** The review of `850ef65`.

**Cause.** A hold took carried updates for the next night's, though their passes were in the held version. The next night's hold then counted them, even if they had been released. A rollback counted nothing.

**Fix.** An acknowledged update belongs to the stint of training that holds its passes (`ledger/stints.py`). Whatever takes a cluster back counts the stints that it leaves behind, in one place.
The ledger's transcript, `status`, `status --update`, `rollback` and the report say so, and an operator's `release` brings them back. An update that was muted is no longer called merged.
Putting the device's position back was rejected: its application has been told that it may delete those examples.

Random orders of holds, rollbacks, releases, revocations and restores found the counts exact, and one half truth. A carried update's passes can be released, and the night that merges it held.
`status --update` then named a version that had been set aside, and did not say so. Now it does.

Once other devices' legs outlived a revocation, such a leg was counted with the stint before it. If no version had been published by then, a hold or a rollback dropped its examples, counted none, and `status` called them merged.
A revocation now begins no stint.

**Test.** `tests/ledger/test_set_aside.py` and `test_going_back.py`.

**Cost.** A few small entries in the state for each cluster. A version's line in the transcript has one more field.
