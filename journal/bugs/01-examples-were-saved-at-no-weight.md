# 01. Examples were saved at no weight

**Showed.** With no fault, 3,800 of 5,992 honest examples were answered "saved" at a weight of 1e-17. So was a device's whole second task.

**Found by.** The review of `850ef65`.

**Cause.** An allowance was four times the median of the devices that had called so far, so it fell as others called. A device's pull was one number
for all its clusters. And a device that had spent its allowance still got legs, at the least weight that a float has. Two earlier fixes had
each removed one way for the median to fall, and left the rest.

**Fix.** The ledger refuses a leg that weighs under a hundredth, or whose ticket would overdraw (`ledger/allowance.py`). A device whose allowance is spent is refused
with `allowance_spent`, and keeps its examples. Pull is counted for each cluster. The median is the least that it can come to (see 08), so an honest device's
plan is not undercut, and a quarter of the allowance is kept for lost legs.

**Test.** `tests/ledger/test_allowance.py`, with 200 random fleets, orders, second tasks and lost legs. The audit and check 1b now fail on such a weight.

**Cost.** A device with over 300 times the usual examples, and at least 30,000, may need more than one night. An `Assignment` has two more fields, and there are two more reasons for a refusal.

**A hole, mended.** A leg's weight spread one cluster's allowance over the device's examples of every task. With 1,000 of another task queued behind them, 100 examples were saved at 0.27,
and behind 30,000 they would have been at a hundredth. A check-in now says how many of the later examples have chosen other clusters, and those do not count. A lie gains nothing, since the
allowance is the same. It costs a field, and a choice for each run whenever the centres change. The test is `tests/device/test_small_task_first.py`.

**The least weight is learnt.** One device had 30,000 examples, a third of them with labels of its own, among twelve with 100. The released adapter got 64 of 64 of those labels right, and 64 of 64 of the others.
