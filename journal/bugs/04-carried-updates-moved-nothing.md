# 04. Carried updates, and a night's last, hardly moved the devices' layers

**Showed.** They moved them a 500th as far as others, at full weight in the ledger.

**Found by.** The review of `850ef65`.

**Cause.** A merge's step went by the replica's tokens since the last one, and a merge begins anew as a round closes or opens.

**Fix.** It goes by the updates' own tokens. Its momentum keeps at most three quarters from one step to the next, so an update that no step follows still has a quarter of its effect.

**Test.** `tests/aggregator/test_owner.py` and `test_merge.py`. The audit and check 1h compare each step's length with its updates' examples.

**Cost.** In a night of over 2,000 merges the momentum is shorter than it was. That was not measured.
