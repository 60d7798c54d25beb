# 2302. The least slow device spent the whole budget

**Showed.** A device that needed 10 s had five passes in 150 s, and none beside one that needed 2.5 s.

**Found by.** A model that checked [the one lane](../one-lane.md), and had written none of it. No release had it.

**Cause.** Each step spent whatever had been earned, so the budget never grew large enough.

**Fix.** It is saved up for the device that has waited longest.

**Test.** `test_slow_devices_all_have_their_turns_and_hold_their_cluster_for_under_a_tenth_of_its_time`.
