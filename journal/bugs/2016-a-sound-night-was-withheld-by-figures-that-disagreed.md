# 2016. A sound night was withheld, by a message whose figures disagreed

**Showed.** A night of three devices took exact match from 35.0 to 45.8%. It was `unmeasured`, with a lower loss than its predecessor's and a vote of 25% worse.

**Found by.** A model running a pilot.

**Cause.** The message gave the mean loss, and the vote on the typical answer decided. On a few dozen examples they often point different ways. The outcome's name said that nothing had measured the night.

**Fix.** A small fleet holds back twice as many examples, so the two disagree less often. The message begins with the vote that decided, and gives the mean loss only if that points the same way. A night on which they still disagree is called `inconclusive`, and is never held for its vote.
Releasing it on its mean loss was built, and let wrong labels through: [the figures](../silence-is-not-consent.md#sound-nights).

**Test.** `test_a_night_whose_vote_and_mean_loss_disagree_is_inconclusive_and_says_only_what_decided`, with made-up losses of that kind: the pilot's own were not kept. `test_a_small_fleet_holds_back_twice_as_many_unless_the_operator_says_how_many`.

**Cost.** A small fleet trains on up to 5% fewer examples.
