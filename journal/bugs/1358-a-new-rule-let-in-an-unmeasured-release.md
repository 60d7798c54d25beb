# 1358. After a new rule for secrets, a device took a release that it had not measured

**Showed.** The rule erased its held-back examples, so it followed the fleet's verdict. The next night had no earlier examples to be judged on either.

**Found by.** A model reading the code.

**Cause.** Only their tokens were out of date, but nothing made them again from their text.

**Fix.** The next reading does, under the new rule. Until then the device keeps its adapter.

**Test.** `test_after_a_new_rule_a_release_waits_for_the_examples_that_are_held_back_again`.

**Cost.** A release can wait for the device's next round. Examples whose text is gone are not made again.
