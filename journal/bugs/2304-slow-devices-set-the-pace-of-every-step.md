# 2304. Slow devices set the pace of every step

**Showed.** A pilot of 400 devices took 106 s to save nine tenths of its examples, where 0.3.0 took 56 s. In simulation, three slow devices among 20 left the others 26% of their passes. The design allows a delay of 10%.

**Cause.** With [one lane](../one-lane.md), waits of up to 2 s were free, so a slow pass opened every step. Quick legs could fill that wait only in a cluster of over 64, and there the quota was full after one pass of each.

**Fix.** [A budget](../a-budget-for-waits.md) pays for every wait that quick passes do not fill.

**Test.** `test_slow_devices_delay_the_others_by_a_tenth_at_most_and_all_have_their_turns`. The dawdlers' tests have their bounds of 1.5 times and 27 s again.

**Cost.** Where steps are short, slow devices are in few of them, and finish later than the others.
