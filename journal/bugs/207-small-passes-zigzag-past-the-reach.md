# 207. A thief's small passes zigzag past the cautious reach

**Open.**

**Showed.** On a made-up loss, one device pushed one way with passes of a twenty-fifth of a usual step, whose noise was three times their pull. It got 5.5 usual steps that way in 20 passes, 13 in 60 and 24 in 200. The reach is 4.

**Found by.** Someone who attacked [bug 2's second fix](02-the-mean-left-out-late-work.md).

**Cause.** The way gone so far is measured along each new step, and a noisy step points mostly elsewhere.

**Fix.** None. A second reach, along the mean of the latest steps, was written and not measured. An honest latecomer's small passes are noisy too, and [only just teach enough](185-a-small-latecomer-teaches-nothing.md).
In simulation, the steps of one that got all its labels right added up to 9 usual ones. So it would probably lose honest work, and was left out.

At a night's end the harm does not reach devices, since [such a tail is cut off](145-made-up-labels-spoil-a-tail.md) however far it went. What such passes do from a slow lane, while the fleet trains, was not measured.

**Test.** `tests/model/test_replica.py`: `test_a_thief_does_not_zigzag_past_the_reach_with_small_noisy_passes`, expected to fail.

**Cost.** None.
