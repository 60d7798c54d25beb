# 192. An honest tail was cut off for nothing

[Bug 145's fix](145-made-up-labels-spoil-a-tail.md) caused it.

**Showed.** The answers changed, the evaluation set did not, and one device had more lines than the rest. Its tail taught the new answers a little better, and so raised the set's loss from 14.2 to 15.7.
It was cut off in two nights of five, once with 596 of 1,318 examples, and the earlier version was held anyway. After `release`, the device got none of its own labels right.
With no set, an honest latecomer in a fleet of four lost all its 792 examples for a rise from 0.007 to 0.222.

**Found by.** A tester of bug 145's fix.

**Cause.** Any rise that would have held a version cut off a tail. But `release` undoes a hold, and nothing undoes a cut. And the set was believed even when it failed both versions.

**Fix.** `harm_of_tail` leaves the tail to the witnesses if the set would hold the earlier version too. Once the cluster has a release, the set does not cut a tail in which the witnesses see no harm: it can still hold the night.
A rise counts only beyond a loss of ln 2, below which the right answer is likelier than all others together. A slighter one is cut off only if the night would be held with it and not without, or one thief could cost every device its night.

**The second fix.** In a small cluster, a latecomer with only labels of its own can truly spoil the fleet's answers: 11 of 32 were left in one run with no cut. Nothing tells it from a thief, so it is still cut off, and `status` names it.
But that was for good. Now the version with the tail is kept until a later night closes. It can be tried and exported as a held one can, and `release --with-tail` overrules the cut as `release` does a hold.
It has an option of its own, since a plain `release` after a hold must not bring a thief's tail back.
A tester of this fix found that after such a release was rolled back, the version that was kept for its night was still the one with the tail. It is now the one without.

**Test.** `tests/coordinator/test_tails.py`, and with the real commands `tests/ops/operator/test_spoilt_tail.py`.

**Cost.** A thief's tail can leave a first release less sure of its right answers, down to even odds. One that only the evaluation set shows, on a later night, has the whole night held.
After a cut the store keeps one more version, and a cluster's state has one more field.
