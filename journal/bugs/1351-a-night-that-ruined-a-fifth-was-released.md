# 1351. A night that ruined a fifth of the devices' work was released

**Showed.** With two ruined devices of ten, `export` got 26 of their 60 right, where their own adapters got 59 (K11).

**Found by.** A model testing the fix of 340.

**Cause.** As many liars could claim the same, so their word counted for nothing.

**Fix.** The night waits for the operator, whose `release` silences those devices for 30 verdicts. An objection stands while its device is off. [The options](../limits-of-the-verdict.md).

**Test.** `test_a_night_that_ruins_two_devices_of_ten_is_not_released_though_they_then_fall_silent`, and three on liars beside it. `test_a_fifth_of_liars_look_like_ruined_devices_and_cost_the_operator_one_command` asserts the question.

**Cost.** Liars that are over a twentieth of the voters stop releases until the operator acts, which is a limit. [One device of fewer than twenty](../silence-is-not-consent.md) is now enough. Harm to a twentieth is still released.
