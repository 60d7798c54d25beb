# 764. A night that is better in every figure shown is held

**Showed.** A night had a lower loss on the evaluation set and a higher accuracy. It was not released, and its verdict showed no figure that was worse.

**Found by.** A model running a pilot.

**Cause.** The verdict shows the mean loss per token, but is decided by the mean of log(1 + loss) of whole answers. A large gain on a few examples and a small loss on many lower the first and raise the second.

**Open.** No fix was tried. Either the rule or the figures shown must change.

**Test.** An expected failure in `tests/ops/test_open_bugs.py`.
