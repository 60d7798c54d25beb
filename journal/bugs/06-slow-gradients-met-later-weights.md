# 06. A slow lane's gradient was applied to later weights

**Showed.** Up to 62 steps later, and no record showed it.

**Found by.** The review of `850ef65`.

**Cause.** A slow lane had no weights or optimizer of its own at the owner.

**Fix.** It is a replica of its own (`Replica.fork`), which takes its one step with the optimizer as it was then. Its change is merged, as a device's update is, so that change is as old as the gradient was. The ledger names the step that it began from and the one after which it was merged. Beyond 2,048 steps it is dropped before anything is acknowledged, and its devices take those passes again.

**Test.** `tests/aggregator/test_stepper.py` and `tests/model/test_replica.py`. The audit and check 3f find any step that was overtaken and is not a slow replica's.

**Cost.** A copy of the weights and of the optimizer's roots for each slow lane in use. A slow step waits for the quick step that is open before it begins. A device that is thousands of times slower than the others is saved only once they have finished.
