# 203. One device of two, stepping alone, undid what both had taught

[Bug 2's second fix](02-the-mean-left-out-late-work.md) caused it.

**Found by.** The test suite, once, on a crowded machine. That night left no record of its steps, so its cause is inferred from those below.

**Showed.** Two devices taught "1 kilos" for a whole night, and its version answered "0 kilos". With real servers and devices that were paused at random, one night in 22 ended with a loss of 1.9,
where the others had under 0.01. That one was released, since it beat the base model. In simulation a half-learnt lesson's loss went from 1.0 to 16.7 in nine steps of one device.

**Cause.** A step of one pass is cautious where two are usual, as when the other device is slow for a moment or has finished. A lesson that the night has only begun is still new to the correlations,
and a short night outvotes nothing, so the step went as far as a latecomer's may: 4.5 usual steps times the root of its size. That was tuned for one device in 40, where it makes two steps at most. For one in two it makes three to
four and a half. Each overshot and the next turned back, so the reach never held them, and the night ended wherever they were.

**Fix.** That length is shorter in proportion where under 16 devices usually work together. Larger clusters are as they were.

What failed, in simulation: a limit of one usual step for every cluster, or of 1.25 to 1.75, left one latecomer in 40 with some of its labels unlearnt. So did letting steps grow only as they went on in one direction.

**Test.** `tests/model/test_small_cluster.py`. `test_latecomer.py` gave every step a gradient of length one, so its latecomers went on at full length after they had learnt, as no real one does, and one of its tests
passed or failed by the machine's rounding. Both now scale gradients as a split server does. The first of two latecomers then keeps a loss of 0.05 or less on four seeds, where it had up to 0.45.

**Cost.** None was seen: latecomers after three devices and after eight still get all their labels right.
