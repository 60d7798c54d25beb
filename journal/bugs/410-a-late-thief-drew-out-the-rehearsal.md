# 410. A late thief drew out the rehearsal until it overfitted

**Showed.** One thief of a hundred that came last and kept renewing its claim added 0.08 to 0.15 to the held-out loss of free text. The limit is 0.05.

**Found by.** `benchmarks/robustness/thieves.py --case lurking -- --code --tasks=python=1`.

**Cause.** However little its passes weighed, each made a whole step of rehearsal. And a device could save its allowance for the night's end.

**Fix.** Rehearsal fades with repeats, and the night's last third has a third of the allowance. [It now costs 0.02](../latecomers.md#a-thief-that-goes-on).

**Test.** `test_all_of_a_devices_turns_of_rehearsal_lengthen_steps_less_than_its_new_examples_did`, `test_no_claim_gets_over_a_third_of_the_allowance_in_the_last_third_of_the_night`.
