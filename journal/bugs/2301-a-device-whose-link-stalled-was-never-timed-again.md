# 2301. A device whose link had stalled was never timed again

**Showed.** A quick device whose link stalled for two gradients of 25 s had no pass in the next two minutes, where the others had 348.

**Found by.** A model that checked [the one lane](../one-lane.md), and had written none of it. No release had it.

**Cause.** Its turnaround kept it out of every step, and only a pass could lower that.

**Fix.** A pass that has been kept out for a minute is tried all the same, and then at doubling intervals. A leg whose latest gradient was quick is let in.

**Test.** `test_a_device_whose_link_stalled_trains_again_when_it_has_recovered`.
