# 2016. A sound night was withheld, by a message whose figures disagreed

**Showed.** A night of three devices took exact match from 35.0 to 45.8%. It was `unmeasured`, with a lower loss than its predecessor's and a vote of 25% worse.

**Found by.** A model running a pilot.

**Cause.** The message gave the mean loss, and the vote on the typical answer decided. On a few dozen examples they often point different ways. The outcome's name said that nothing had measured the night.

**Fix.** A version is worse only if both say so, and a small fleet holds back twice as many examples. The message begins with the vote that decided, and gives the mean loss only if that points the same way. The night would now be called `inconclusive`, if it waited. [The figures](../silence-is-not-consent.md#sound-nights).

**Test.** `test_a_night_whose_mean_loss_has_fallen_on_most_devices_is_not_withheld_for_its_typical_answer`, with made-up losses of that kind: the pilot's own were not kept. `test_a_small_fleet_holds_back_twice_as_many_unless_the_operator_says_how_many`.

**Cost.** A small fleet trains on up to 5% fewer examples.
