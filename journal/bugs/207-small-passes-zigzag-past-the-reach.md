# 207. A thief's small passes zigzag past the cautious reach

**Mended** in 0.2.0, by [company](../company.md). Cautious steps are gone, and a lone device takes no step. What follows is of 0.1.0.

**Showed.** On a made-up loss, one device pushed one way with passes of a twenty-fifth of a usual step, whose noise was three times their pull. It got 5.5 usual steps that way in 20 passes, 13 in 60 and 24 in 200. The reach is 4.

**Found by.** Someone who attacked [bug 2's second fix](02-the-mean-left-out-late-work.md).

**Cause.** The way gone so far is measured along each new step, and a noisy step points mostly elsewhere.

**Failed attempts.** A second reach was measured along a running mean of the latest cautious steps, and then along the sum of all. The honest latecomers have 120 examples in passes of eight, after a simulated fleet of 40 devices.

| The mean keeps, each step | The second reach | The thief's way in 200 passes | Three latecomers' own labels right, of 16 |
| --- | --- | --- | --- |
| No second reach | | 24.5 | 16, 16, 16 |
| 0.7 | 4 | 11.1 | 16, 16, 16 |
| 0.8 | 4 | 8.6 | 9, 13, 16 |
| 0.9 | 4 | 6.5 | 9, 0, 9 |
| 0.9 | 6 | 9.8 | 16, 16, 16 |
| All | 6 | 7.5 | 0, 0, 0 |

An honest lesson's way bends, and ends 8.4 to 8.7 usual steps from where it began. So every limit that held the thief to under 9 lost honest work. Those that lost none here leave the thief over twice the reach, which is as far as a lesson needs,
and took up to a fifth of their way from latecomers that [only just teach enough](185-a-small-latecomer-teaches-nothing.md). Latecomers with passes of one or two were hardly touched, but to limit only small passes would have the thief take larger ones.

At a night's end the harm does not reach devices, since [such a tail is cut off](145-made-up-labels-spoil-a-tail.md) however far it went. What such passes do from a slow lane, while the fleet trains, was not measured.

**Test.** `tests/model/test_replica.py`: `test_a_thief_does_not_zigzag_past_the_reach_with_small_noisy_passes`, expected to fail.

**Cost.** None.
