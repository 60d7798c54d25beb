# 08. The first caller was its own median

**Mended** in 0.2.0, by [company](../company.md). The allowance is fixed by a cluster's first leg, so no later crowd changes it. What follows is of 0.1.0.

**Showed.** A device that called first counted for 481 honest ones. Lost legs raised everyone's allowance by 48%. A device that never handed in taught the same examples 24 times.

**Found by.** The review of `850ef65`.

**Cause.** The median was of those that had called, and of `remaining + pull`, which counts a stored pass twice. Nothing counted lost legs.

**Fix.** `coordinator/rounds/usual.py` takes the least that the median of devices' backlogs can come to, if those that have yet to call or to choose turn out small.
The same goes for the tokens in a usual answer. Steps that are stored after their leg has ended take the room of the next, in the replica and in the ledger. Eight lost legs in a row end a device's night, with `legs_lost`. An allowance that is fixed at the opening was rejected: nothing is known then.

**Test.** `tests/ledger/test_allowance.py`, and `tests/lab/audit/test_pulls.py` for the audit's new checks. Check 1k is now for each cluster.

**Cost.** Until half of a cluster's devices have called, each counts for at most 300 examples, so a night's first legs may weigh less. A cluster of a few devices stays
so while more than that many are silent. Its steps are then shorter, by about the fourth root of the weight. In four nights of 24 devices and three tasks, some of them with eight times the usual examples,
the mean weight was 0.57 to 0.73 and the least 0.16. A census of 40,000 devices takes 69 ms, not 38.

**Open.** A crowd of small devices that nobody expected lowers the median after a large one has trained. No rule can prevent that, short of an allowance of 400 for everyone, since a depot can be
enrolled at any time. Counting each unused place of a depot's token, or every device of another cluster, as small would hold most fleets at that least allowance all night.
`test_a_crowd_that_comes_late_leaves_no_device_over_its_allowance` shows it.

**No fix.** Take two nights that are the same until three devices of 3,000 examples have finished. In one nobody else comes; in the other a depot of ten devices of 100 joins. No rule can tell them
apart in time, and a pull cannot be taken back. So either those three count for 400 each in both nights, and every fleet with them, or the ten are refused in the second, for no fault of theirs, or the bound fails.
The first two leave honest work out. The third gives nobody more say: the crowd only lowers the large device's share of the night.

**One allowance for all of a device's clusters** was considered again, and left out. A device with a usual amount of each of five tasks would be over it, and a large first task would leave the second next to nothing,
which was bug 1. Nor would it protect any cluster better: each has its own adapter, and a thief could spend the whole allowance on one.
