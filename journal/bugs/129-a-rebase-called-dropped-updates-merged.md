# 129. A rebase called the updates that it dropped merged

**Showed.** After a `rebase`, `status --update` said that an update of the old model "has been merged". If it had read that merge in the log, it failed with a `KeyError`. Nothing said how many saved examples had gone.

**Found by.** A developer at work on the owner's restarts.

**Cause.** The ledger kept its answers, and nothing that told them from those on the new model.

**Fix.** It notes the rebase's number and the examples that had been acknowledged. `rebase` and the transcript give the count, and `status --update` says that the update was set aside.

**Test.** `tests/ledger/test_set_aside.py`.

**Cost.** Two numbers in the state, and a field in the transcript.
