# 176. A pair of devices had no tail

**Open** in part, as [bug 145](145-made-up-labels-spoil-a-tail.md) is: two thieves that come last together in a small cluster make no tail.

**Showed.** Two honest devices trained together on a first night, and a thief came last. Nothing was cut off, and devices got 0 of 32 answers right, in two runs of two.

**Found by.** A tester of bug 145's fix.

**Cause.** Only wholly cautious steps lengthened a tail. The thief's own tokens soon made one pass nearly a usual step, and from then on its steps counted as the fleet's and shortened the tail.

**Fix.** Every step of a device that is left alone lengthens the tail, if more than one and a half were usually at work or the tail has begun. The steps themselves are as they were.

**No fix** where the thieves are as many as the honest devices, as in the test. Two that teach one set of labels, followed by two that teach another, look the same whichever pair is honest, and so do their votes.
For fewer thieves, to begin a tail at any step with far more error than usual [was tried](145-made-up-labels-spoil-a-tail.md). In simulation the pair's own later steps ended that tail, and devices got 0 of 16.

**Test.** `tests/model/test_tail_of_a_pair.py`, where what is open is expected to fail.

**Cost.** In a cluster of two, the rest of the larger device's night is now a tail, so witnesses measure one more version. A thief that follows it takes that work with it: 95 examples in one run.
