# 2300. A very slow device starved beside silent legs

**Showed.** A device that needed 23 s for a gradient saved nothing in eight minutes, while one other device was frozen in mid-leg.

**Found by.** A model that checked [the one lane](../one-lane.md), and had written none of it. No release had it.

**Cause.** The owner waited for the slowest devices only when the other *legs* could make no step. A silent leg stays in the ledger, so it counted as able to.

**Fix.** A cluster may wait for as long as its quicker devices have made no step. That goes by what happened, and not by who has a leg.

**Test.** `test_a_very_slow_device_steps_once_the_others_with_open_legs_are_silent`.
